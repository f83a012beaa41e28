"""S2: two concurrent updates take a counter past the limit of the cast that each of them applies, as in `SET n = (n + 1)::smallint`.

Cause: `make_deltas` (crates/sql/planner/src/bind/counter.rs) takes any outermost cast for the one back to the column's type, and `addition`
(crates/sql/executor/src/execute/write.rs) bounds the delta by the column's range alone. So a narrower cast is tested only on the value that was read.
Fix: make deltas only if the cast is to the column's own type and modifier.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    a, b = Session(s.urls[0]), Session(s.urls[1])
    a.must("CREATE TABLE tallies (id int PRIMARY KEY, whole int, exact numeric)", "INSERT INTO tallies VALUES (1, 32766, 98)")
    cases = []
    for column, narrower, most in ("whole", "smallint", 32767), ("exact", "numeric(2)", 99):
        update = f"UPDATE tallies SET {column} = ({column} + 1)::{narrower} WHERE id = 1"
        a.must("BEGIN", update)
        b.must("BEGIN")
        updated = b.waiting(update)
        a.must("COMMIT")
        updated.result(20)
        b("COMMIT")
        cases.append((f"the result of a cast to {narrower}", a(f"SELECT {column} FROM tallies"), most))
    expect_all(*cases)
