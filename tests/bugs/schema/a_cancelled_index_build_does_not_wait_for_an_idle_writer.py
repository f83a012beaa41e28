"""S5: At PostgreSQL's READ COMMITTED, `CREATE UNIQUE INDEX CONCURRENTLY` heeds neither its `statement_timeout` nor a cancel for as long as one writer of its table stays open.

A transaction writes the table during the build, and then idles. The build waits for it, as it should, and its timeout of 6 s passes. Ten seconds later it still has no answer.
The 57014 comes only once the writer has ended. That wait is just what the timeout was set to bound. PostgreSQL and the default level answer at once.

Promises: D59 (a statement ends within a second of its timeout or a cancel), D114.

Cause (read, and borne out by the control): `change_schema` in crates/sql/session/src/session/utility.rs runs `Unfinished::conclude` outside `interruptible`.
After the interruption, `withdraw` in crates/sql/ddl/src/conclusion.rs takes the unfinished index away, and for that `keep_writers_out` waits for the same writer again, with no limit but `lock_timeout`.

Suggested fix: after an interruption, try the removal only briefly, and otherwise leave the index to its lease, as is done when the removal fails.

It showed in every run. 0.4.1 waits as long, and then finishes the index.
Control: ON_POSTGRES=1. With CONTROL=1 the database has the default level, and the test holds.
"""
# Slow set: takes long, judges a time, depends on a race.
from concurrent.futures import wait

from rig import *

TIMEOUT_SECONDS = 6

with server(journals=1) as running:
    if not os.environ.get("ON_POSTGRES") and not os.environ.get("CONTROL"):
        Session(running.url).must("ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql'")
    migration, writer, watcher = (Session(running.urls[place % 2]) for place in range(3))
    migration.must("CREATE TABLE orders (id int PRIMARY KEY, code int)", "INSERT INTO orders SELECT id, id FROM generate_series(1, 300000) id",
                   f"SET statement_timeout = '{TIMEOUT_SECONDS}s'")
    build = meanwhile(migration, "CREATE UNIQUE INDEX CONCURRENTLY by_code ON orders (code)")
    while not build.done() and not watcher("SELECT count(*) FROM pg_class WHERE relname = 'by_code'"):
        time.sleep(0.002)
    writer.must("BEGIN", "INSERT INTO orders VALUES (0, 0)")
    assert not build.done(), "the build ended before the writer could begin"
    is_answered = wait([build], timeout=TIMEOUT_SECONDS + 10).done
    writer("COMMIT")
    if not is_answered:
        raise Bug(f"no answer 10 s after its timeout. Once the writer had ended, it got {build.result(60)}")
