"""S2: SERIALIZABLE commits a write skew, because the columns that a CHECK or a trigger reads of the old row are not recorded as read.

Cause: `looked_at` (crates/sql/planner/src/optimize/liveness.rs) gives an UPDATE's or a DELETE's scan only the columns of its own expressions,
trusting that the write will cover the rest. If the write fails or is rolled back to a savepoint, only that narrow read is left. A rival's delta to
another column then passes it, and so does any change of such a column at a refresh.
Fix: record all columns for a row that is changed without deltas, or when its write is undone, as `rollback_to` does for a delta.
"""
# Expected to fail until its bug is fixed.
from rig import *
from _sessions import *

with server() as s:
    a, b = sessions(s, 2)
    a.must("CREATE TABLE halls (id int PRIMARY KEY, booked int, capacity int, CHECK (booked <= capacity))",
           "INSERT INTO halls VALUES (1, 0, 10), (2, 0, 10)")
    # Each finds its own hall too small, and so enlarges the other. In a serial order, the second would find room.
    for session, hall in (a, 1), (b, 2):
        session.must("BEGIN ISOLATION LEVEL SERIALIZABLE", "SAVEPOINT booking")
        assert session(f"UPDATE halls SET booked = 50 WHERE id = {hall}") == "23514"
        session.must("ROLLBACK TO booking")
    for session, hall in (a, 2), (b, 1):
        session(f"UPDATE halls SET capacity = capacity + 90 WHERE id = {hall}")
    if commits(a) and commits(b):
        raise Bug("both transactions were refused their booking, and both committed")
