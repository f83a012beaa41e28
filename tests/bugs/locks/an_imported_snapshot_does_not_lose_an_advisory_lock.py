"""S2: a session that imports a snapshot from before its advisory lock is told that the lock "was lost", and does lose it.

Cause: `Locks::fence` (crates/sql/executor/src/services/advisory.rs) reads the lock's row at the transaction's snapshot, where it is not yet there.
It fails the COMMIT with 55000 and forgets the lock, whose row then keeps everybody out for 15 s.
Fix: read the row at a fresh snapshot when the transaction's is older than the lock.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _sessions import *

with server() as s:
    leader, worker = sessions(s, 2)
    leader.must("BEGIN ISOLATION LEVEL REPEATABLE READ")
    snapshot = leader("SELECT pg_export_snapshot()")
    worker.must("SELECT pg_advisory_lock(1)", "BEGIN ISOLATION LEVEL REPEATABLE READ", f"SET TRANSACTION SNAPSHOT '{snapshot}'", "SELECT 1")
    expect_all(("COMMIT", worker("COMMIT"), -1), ("it still holds its lock", worker("SELECT pg_advisory_unlock(1)"), True))
