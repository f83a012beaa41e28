"""S5: a change of a table is refused with 0A000 if a view casts a subquery's row to its row type, or if CASCADE would have to reach a view through a call in FROM. Drop the view, and make it again.

This describes commit 00fd20b8. crates/sql/planner/src/bind/row_type.rs notes no shape or use for these, so the change would break the view.

A fix: note them as it does the others.
"""
# Expected to fail until its bug is fixed.
from rig import *

CASES = [("SELECT (s::t)::text FROM (SELECT 1, 2) s", "ADD c int"),
         ("SELECT b FROM jsonb_populate_record(NULL::t, '{}')", "DROP b CASCADE")]
with server() as c:
    s = Session(c.url)

    def case(query, change):
        s.must("DROP TABLE IF EXISTS t CASCADE", "CREATE TABLE t (a int, b int)", f"CREATE VIEW v AS {query}")
        return query, s(f"ALTER TABLE t {change}"), -1

    expect_all(*[case(*it) for it in CASES])
