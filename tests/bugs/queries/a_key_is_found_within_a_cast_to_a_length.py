"""S2: a cast to a length hides the key that is its first step, or its array's element. A subtotal is wrong, or a valid query fails with 42803.

Seen on 4f9b8974.
"""
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE t (v varchar, i int, s smallint)", "INSERT INTO t VALUES ('abc', 1, 0)")
    expect_all(*((text, a.rows(text), wanted) for text, wanted in [
        ("SELECT i, i::numeric(5, 1)::text FROM t GROUP BY GROUPING SETS (i, i::numeric) ORDER BY 1", [(1, None), (None, "1.0")]),
        ("SELECT v::char(2) FROM t GROUP BY v::bpchar", [("ab",)]),
        ("SELECT ARRAY[v]::varchar(2)[] FROM t GROUP BY v::varchar(2)", [(["ab"],)]),
        ("SELECT ARRAY[v::varchar(2)] FROM t GROUP BY ROLLUP (ARRAY[v]::varchar(2)[], v) ORDER BY 1", [(["ab"],), (["ab"],), (None,)]),
        ("SELECT ('[7]'::jsonb)[s] FROM t GROUP BY s::int", [(7,)]),
    ]))
