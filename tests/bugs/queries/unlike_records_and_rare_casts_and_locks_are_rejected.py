"""S5: a few statements that PostgreSQL rejects are run: casting a row from a further subquery, and locking the nullable side of a join under an outer `IN`.

Seen on 60753cf3. Each is a check that the binder lacks.
"""
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE t (id int PRIMARY KEY, n int)", "CREATE TABLE u (n int)", "INSERT INTO t VALUES (1, 1), (2, 2)")
    expect_all(*((text, a(text), wanted) for text, wanted in [
        ("SELECT q.s::t FROM (SELECT s FROM (SELECT 1 a, 2 b) s) q", "42846"),
        ("SELECT * FROM (SELECT t.id, u.n FROM t LEFT JOIN u ON u.n = t.n FOR UPDATE OF u) x WHERE x.n IN (SELECT n FROM t)", "0A000"),
    ]))
