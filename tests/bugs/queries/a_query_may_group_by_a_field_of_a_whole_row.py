"""S5: SELECT (t).a FROM t GROUP BY (t).a fails with 42803, as if it showed the whole row. Write t.a instead.

PostgreSQL takes such a field for the column. Here the whole row is bound first, and so is noted among `whole_rows` (crates/sql/planner/src/bind/scope.rs).

A fix: have `indirection` in crates/sql/planner/src/bind/expression.rs bind the column alone.
"""
from rig import *

with server() as c:
    s = Session(c.url)
    s.must("CREATE TABLE t (a int, b int)", "INSERT INTO t VALUES (1, 2)")
    expect(s("SELECT (t).a FROM t GROUP BY (t).a"), 1)
