"""S5: a change of a table is refused with 0A000 if a view casts a subquery's row to its row type. Drop the view, and make it again.

This describes commit 00fd20b8. crates/sql/planner/src/bind/row_type.rs notes no shape for it, so the change would break the view.

A fix: note it as it does the others. The view must then be printed with a `ROW(…)` that names the subquery's columns, or its dump would not restore.
"""
from rig import *

CASES = [("SELECT (s::t)::text FROM (SELECT 1, 2) s", "ADD c int")]
with server() as c:
    s = Session(c.url)

    def case(query, change):
        s.must("DROP TABLE IF EXISTS t CASCADE", "CREATE TABLE t (a int, b int)", f"CREATE VIEW v AS {query}")
        return query, s(f"ALTER TABLE t {change}"), -1

    expect_all(*[case(*it) for it in CASES])
