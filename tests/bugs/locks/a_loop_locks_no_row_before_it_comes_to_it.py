"""S5: a FOR loop over a query that locks, whose body has no EXIT or RETURN, takes all its locks before its first round. So NOWAIT and SKIP LOCKED miss rows that PostgreSQL has yet to lock.

Observed at 4ffff453. On 95cb781 every loop did so. See crates/sql/executor/src/execute/routine/fetch.rs, and journal/bugs/a-routines-query-made-the-wrong-rows.md for why it stays.
"""
from rig import *

with server() as s:
    sweeper, rival = Session(s.url), Session(s.url)
    rival.must("CREATE TABLE jobs (id int PRIMARY KEY)", "INSERT INTO jobs SELECT generate_series(1, 100)", "SELECT pg_advisory_lock(1)")
    swept = meanwhile(sweeper, """DO $$ DECLARE r record; BEGIN
        FOR r IN SELECT id FROM jobs ORDER BY id FOR UPDATE LOOP PERFORM pg_advisory_xact_lock(1); END LOOP; END $$""")
    while not swept.done() and rival("SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND NOT granted") == 0:
        time.sleep(0.05)
    last = rival("SELECT id FROM jobs WHERE id = 100 FOR UPDATE NOWAIT")
    rival.must("SELECT pg_advisory_unlock(1)")
    expect((last, swept.result(20)), (100, -1), what="the last row's lock, and the loop's end")
