"""S2: grouping sets take a column and its cast to a wider integer, or from `varchar` to `text`, for one key. `GROUP BY ROLLUP (n, n::bigint)` shows a value in the subtotal where NULL belongs, and `GROUPING` is wrong too. An outer query's `varchar` column is NULL in the total of a rollup by its cast to `text`.

Seen on f0291262 and before.
"""
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE seats AS SELECT 1 AS n, 'a'::varchar AS v")
    expect_all(
        ("a wider integer", a.rows("SELECT n, n::bigint, grouping(n, n::bigint) FROM seats GROUP BY ROLLUP (n, n::bigint) ORDER BY 3"), [(1, 1, 0), (1, None, 1), (None, None, 3)]),
        ("varchar as text", a.rows("SELECT v, v::text FROM seats GROUP BY ROLLUP (v, v::text) ORDER BY 1, 2"), [("a", "a"), ("a", None), (None, None)]),
        ("an outer varchar as text", a.rows("SELECT x.* FROM seats o, LATERAL (SELECT o.v, o.v::text AS w FROM seats GROUP BY ROLLUP (o.v::text)) x ORDER BY 1, 2"), [("a", "a"), ("a", None)]))
