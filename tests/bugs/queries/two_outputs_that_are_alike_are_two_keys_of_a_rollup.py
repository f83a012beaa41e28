"""S2: under grouping sets, two outputs of one column are taken for the wrong keys, or refused, if one repeats its declaration in a cast.

Seen on 4f9b8974, and the refusal on 33dc1c75.
"""
import collections

from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE t (w varchar(9))", "INSERT INTO t VALUES ('a')")
    expect_all(*((text, collections.Counter(a.rows(text)), collections.Counter(wanted)) for text, wanted in [
        ("SELECT w::varchar(9), w, GROUPING(w) FROM t GROUP BY ROLLUP (1, 2)", [("a", "a", 0), ("a", None, 0), (None, None, 1)]),
        ("SELECT w, w::varchar(9), GROUPING(w) FROM t GROUP BY GROUPING SETS (2, 1)", [(None, "a", 0), ("a", None, 1)]),
        ("SELECT w::varchar(9), w FROM t GROUP BY GROUPING SETS (w, 2)", [(None, "a"), ("a", None)]),
        ("SELECT w::text AS one FROM t GROUP BY ROLLUP (one, w::text)", [("a",), ("a",), (None,)]),
        ("SELECT w AS one, w AS other FROM t GROUP BY one, ROLLUP (other)", [("a", "a"), ("a", None)]),
    ]))
