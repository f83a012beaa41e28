"""S2: if a routine has had to wait and is run again, a caught exception does not free the rows that its block had locked before the wait.

Seen at fce66e0. They stay locked until the transaction ends, and SKIP LOCKED passes over them.
Cause: the second run finds them held, under grants that are older than its block's savepoint (`leave_places_since` in
crates/commit/transaction/src/locks/positions.rs).
Fix: go by when a key became a lock, and not by when it was granted.
"""
from rig import *

with server() as s:
    a, b = Session(s.url), Session(s.url)
    a.must("CREATE TABLE jobs (id int PRIMARY KEY, n int)", "INSERT INTO jobs VALUES (1, 0), (2, 0)", "BEGIN")
    b.must("BEGIN", "UPDATE jobs SET n = 1 WHERE id = 2")
    routine = a.waiting("""DO $$ BEGIN
        PERFORM FROM jobs WHERE id = 1 FOR UPDATE; PERFORM FROM jobs WHERE id = 2 FOR UPDATE; RAISE 'no';
    EXCEPTION WHEN raise_exception THEN END $$""")
    while not routine.done() and Session(s.url)("SELECT id FROM jobs WHERE id = 1 FOR UPDATE SKIP LOCKED"):
        time.sleep(0.1)
    b.must("COMMIT")
    routine.result()
    expect(b.rows("SELECT id FROM jobs ORDER BY id FOR UPDATE SKIP LOCKED"), [(1,), (2,)], what="the free jobs")
