"""S2: after some conflicts, a plain SELECT makes others' SKIP LOCKED miss its row and their NOWAIT fail, though nobody has locked it.

Cause: an intention lock (crates/commit/transaction/src/locks/intention.rs) is an ordinary exclusive claim. It never fails its own query, but checkers
cannot tell it from a lock that a client has asked for, and answer `Busy` or `Blocked` to the others.
Fix: mark such claims, and let a claim that will not wait take the row from one.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _sessions import *

with server() as s:
    a, b = sessions(s, 2)
    a.must("CREATE TABLE seats (id int PRIMARY KEY, price int)", "INSERT INTO seats VALUES (1, 0), (2, 0)")
    for price in range(1, 13):
        a.must("BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT price FROM seats WHERE id = 1")
        b.must(f"UPDATE seats SET price = {price} WHERE id = 1")
        a("UPDATE seats SET price = 0 WHERE id = 1")
        a("COMMIT")
        a.must("BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT price FROM seats WHERE id = 2")
        answers = b("SELECT id FROM seats WHERE id = 2 FOR UPDATE SKIP LOCKED"), b("SELECT id FROM seats WHERE id = 2 FOR UPDATE NOWAIT")
        a("COMMIT")
        expect(answers, (2, 2), what=f"SKIP LOCKED and NOWAIT beside a plain query, after {price} conflicts on another row")
