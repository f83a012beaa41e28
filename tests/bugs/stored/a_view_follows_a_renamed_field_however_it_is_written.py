"""S5: a column cannot be renamed if a view names it as name(row), or as a field of a row within ROW(…).

This describes commit 00fd20b8, which noted no place for such a field.
"""
from rig import *

CASES = [("SELECT a(x) FROM (SELECT t AS x FROM t) s", "RENAME a TO q"),
         ("SELECT ((ROW(t)).f1).a FROM t", "RENAME a TO q")]
with server() as c:
    s = Session(c.url)

    def case(query, change):
        s.must("DROP TABLE IF EXISTS t CASCADE", "CREATE TABLE t (a int, b int)", f"CREATE VIEW v AS {query}")
        return query, s(f"ALTER TABLE t {change}"), -1

    expect_all(*[case(*it) for it in CASES])
