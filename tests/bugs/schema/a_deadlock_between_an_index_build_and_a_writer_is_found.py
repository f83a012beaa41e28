"""S4: At PostgreSQL's READ COMMITTED, a deadlock between `CREATE UNIQUE INDEX CONCURRENTLY` and a writer is never found, and the two hang for good.

The migration holds a session's advisory lock, as migration tools do. During the build, a transaction writes the table and then asks for that lock.
The build's last commit waits for the writer, and the writer for the migration. PostgreSQL ends one with 40P01 after a second.
Here neither has an answer after 20 s. The build's requests for the table's lock last twice as long each time, and every other writer queues behind them, so the table all but stops.

Promises: D114 (all waits for locks, a session's advisory ones too, have one search for deadlocks), D28 and D560.

Cause (read, and borne out by the control): `keep_writers_out` in crates/sql/ddl/src/writers.rs counts on the search for deadlocks to find the cycle "in the end".
But `Task::conclude` in crates/sql/ddl/src/conclusion.rs asks for the lock in an internal transaction, which that search does not connect with the session's own locks.
With a writer that was there before the build's first commit, one side does get 40P01.

Suggested fix: let the internal transactions of an online change wait as their session does.

It showed in every run. The default level holds. 0.4.1 has it too.
Control: ON_POSTGRES=1. With CONTROL=1 the writer begins before the build, and the test holds.
"""
# Slow set: takes long, depends on a race.
from concurrent.futures import FIRST_COMPLETED, wait

from rig import *

with server(journals=1) as running:
    if not os.environ.get("ON_POSTGRES"):
        Session(running.url).must("ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql'")
    migration, writer, other = (Session(running.urls[place % 2]) for place in range(3))
    migration.must("CREATE TABLE orders (id int PRIMARY KEY, code int)", "INSERT INTO orders SELECT id, id FROM generate_series(1, 300000) id",
                   "SELECT pg_advisory_lock(1)")
    writes = ("BEGIN", "INSERT INTO orders VALUES (0, 0)")
    if os.environ.get("CONTROL"):
        writer.must(*writes)
    build = meanwhile(migration, "CREATE UNIQUE INDEX CONCURRENTLY by_code ON orders (code)")
    if not os.environ.get("CONTROL"):
        while not build.done() and not other("SELECT count(*) FROM pg_class WHERE relname = 'by_code'"):
            time.sleep(0.002)
        writer.must(*writes)
        assert not build.done() or os.environ.get("ON_POSTGRES"), "the build ended before the writer could begin"
    lock = meanwhile(writer, "SELECT pg_advisory_xact_lock(1)")
    if not wait([build, lock], timeout=20, return_when=FIRST_COMPLETED).done:
        began = time.monotonic()
        is_answered = wait([meanwhile(other, "INSERT INTO orders VALUES (-1, -1)")], timeout=10).done
        bystander = f"took {time.monotonic() - began:.1f} s" if is_answered else "had no answer after 10 s"
        raise Bug(f"neither side has an answer after 20 s, and a third session's insert then {bystander}")
