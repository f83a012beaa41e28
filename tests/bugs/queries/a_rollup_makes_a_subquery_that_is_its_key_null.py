"""S2: in a subquery with `GROUP BY ROLLUP ((SELECT o.n))`, where `o.n` belongs to the query around it, the same `(SELECT o.n)` in the select list keeps its value in the total. It should be NULL there.

Seen on 8081cd36 and before.
"""
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE seats AS SELECT 1 AS n")
    expect(a.rows("SELECT x.* FROM seats o, LATERAL (SELECT (SELECT o.n) FROM seats GROUP BY ROLLUP ((SELECT o.n))) x ORDER BY 1"), [(1,), (None,)])
