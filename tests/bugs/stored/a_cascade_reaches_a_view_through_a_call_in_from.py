"""S5: dropping a column is refused with 0A000 if CASCADE would have to reach a view through a call in FROM.

This describes commit 00fd20b8. crates/sql/planner/src/bind/row_type.rs does not note which of the call's columns the view uses.
"""
from rig import *

CASES = [("SELECT b FROM jsonb_populate_record(NULL::t, '{}')", "DROP b CASCADE")]
with server() as c:
    s = Session(c.url)

    def case(query, change):
        s.must("DROP TABLE IF EXISTS t CASCADE", "CREATE TABLE t (a int, b int)", f"CREATE VIEW v AS {query}")
        return query, s(f"ALTER TABLE t {change}"), -1

    expect_all(*[case(*it) for it in CASES])
