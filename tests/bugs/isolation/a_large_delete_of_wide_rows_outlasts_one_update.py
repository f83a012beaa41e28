"""S5: At PostgreSQL's READ COMMITTED, a large DELETE of wide rows runs out of memory once a rival has updated a single one of them.

Alone, the same DELETE succeeds within its role's `statement_memory_limit`, since it keeps only keys.

Promise: D425, and sql/bulk-loads.md: "A DELETE without RETURNING or triggers keeps only the keys of its rows, however wide those are. So it is an
ordinary write up to about a million rows, and others can write its table meanwhile."

Cause (read): as in a_large_delete_tests_only_changed_rows_again. `recheck_all` (crates/sql/executor/src/locking/waiting.rs) takes each row that was kept
in part for changed, and holds the whole stored row in its `Fate::Changed`. `lock_and_renew` then puts those back into the spool.

Suggested fix: leave the needless columns out of a rechecked row too, and take for changed only the rows that were written.

It showed in 2 of 2 runs. 0.4.1 holds.
The controls: it holds on PostgreSQL (ON_POSTGRES=1), and with CONTROL=1, where the rival rolls back.
"""
# Slow set: takes long.
from rig import *

EVENTS, AT_ONCE = 36_000, 4_000

with server() as running:
    admin = Session(running.url)
    admin.must("CREATE ROLE janitor LOGIN", "CREATE DATABASE hooks OWNER janitor")
    if not os.environ.get("ON_POSTGRES"):
        admin.must("ALTER DATABASE hooks SET ledgerline.read_committed = 'postgresql'", "ALTER ROLE janitor SET statement_memory_limit = '256MB'")
    purge, rival = (Session(url, user="janitor", dbname="hooks") for url in running.urls[:2])
    purge.must("CREATE TABLE events (id int PRIMARY KEY, received date, answer text, payload text)")
    for first in range(0, EVENTS, AT_ONCE):
        purge.must(f"INSERT INTO events SELECT id, '2020-01-01', NULL, repeat(md5(id::text), 256) FROM generate_series({first + 1}, {first + AT_ONCE}) id")

    rival.must("BEGIN", "UPDATE events SET answer = 'sent again' WHERE id = 5")
    deleted = meanwhile(purge, "DELETE FROM events WHERE received < '2021-01-01'")
    watcher, end = Session(running.urls[0], dbname="hooks"), time.monotonic() + 120
    while watcher("SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND query LIKE 'DELETE%'") == 0:
        assert time.monotonic() < end and not deleted.done(), f"the purge did not wait: {purge.complaint}"
        time.sleep(0.5)
    rival.must("ROLLBACK" if os.environ.get("CONTROL") else "COMMIT")

    expect(deleted.result(180), EVENTS, what=f"the purge ({purge.complaint})")
