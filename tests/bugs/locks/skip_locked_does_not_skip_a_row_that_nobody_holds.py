"""S2: FOR UPDATE SKIP LOCKED silently leaves out a free row, if it has been changed at all since the transaction's snapshot.

PostgreSQL returns it at READ COMMITTED, and says 40001 at REPEATABLE READ. docs/isolation.md says that the snapshot moves, or the statement fails.
Cause: `Claims::pick` (crates/commit/checker/src/claims.rs) answers `Busy` for a key that has changed, just as for one that is locked.
Fix: tell the two apart, and refresh the snapshot when too few rows are left.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _sessions import *

with server() as s:
    a, b = sessions(s, 2)
    a.must("CREATE TABLE seats (id int PRIMARY KEY, views int)", "INSERT INTO seats VALUES (1, 0)", "BEGIN", "SELECT 1")
    b.must("UPDATE seats SET views = views + 1")
    time.sleep(0.5)
    expect(a("SELECT id FROM seats FOR UPDATE SKIP LOCKED"), 1, "40001", what="the one seat, which nobody has locked")
