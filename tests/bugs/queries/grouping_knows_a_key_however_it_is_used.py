"""S2: grouping sets mistake a key where a cast is implicit, and where a subquery reads it. GROUP BY also rejects some queries that PostgreSQL runs, and runs some that it rejects.

Seen on 782cca0b.
"""
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE DOMAIN amount AS int", "CREATE TABLE seats AS SELECT 1 AS n, 'a'::varchar(9) AS v, 4::amount AS d")
    expect_all(*((text, a.rows(text), wanted) for text, wanted in [
        ("SELECT upper(v), concat(v) FROM seats GROUP BY ROLLUP (v, v::text) ORDER BY 1, 2", [("A", "a"), (None, ""), (None, "a")]),
        ("SELECT n + 1::bigint, n % 2::bigint FROM seats GROUP BY ROLLUP (n, n::bigint) ORDER BY 1, 2", [(2, 1), (2, None), (None, None)]),
        ("SELECT d, d + 1, coalesce(d, 0) FROM seats GROUP BY ROLLUP (d, d::int) ORDER BY 1, 2", [(4, 5, 4), (4, None, 0), (None, None, 0)]),
        ("SELECT string_agg(DISTINCT v, ',' ORDER BY v) FROM seats GROUP BY ROLLUP (n)", [("a",), ("a",)]),
        ("SELECT n FROM seats GROUP BY ROLLUP (n::bigint)", "42803"),
        ("SELECT d::bigint FROM seats GROUP BY d::bigint", [(4,)]),
        ("SELECT (SELECT seats.n + 1) FROM seats GROUP BY (SELECT seats.n + 1)", [(2,)]),
        ("SELECT (SELECT 1), (SELECT 1), grouping((SELECT 1)) FROM seats GROUP BY ROLLUP ((SELECT 1)) ORDER BY 3", [(1, 1, 0), (None, 1, 1)]),
        ("SELECT x.* FROM generate_series(1, 2) o (k), LATERAL (SELECT (SELECT o.k) FROM seats GROUP BY ROLLUP (o.k)) x ORDER BY 1", [(1,), (1,), (2,), (2,)]),
    ]))
