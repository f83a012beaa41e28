"""S2: under grouping sets, a column and its cast to the type and length that it has are two keys, so a subtotal has a NULL where PostgreSQL's has the value.

Seen on 4f9b8974.
"""
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE t (w varchar(9))", "INSERT INTO t VALUES ('a')")
    for keys, wanted in [("w, w::varchar(9)", [("a", "a"), ("a", "a"), (None, None)]), ("1, 2", [("a", "a"), ("a", None), (None, None)])]:
        query = f"SELECT w, w::varchar(9) AS same FROM t GROUP BY ROLLUP ({keys})"
        a.must(f"CREATE OR REPLACE VIEW totals AS {query}")
        expect_all(*((text, a.rows(f"{text} ORDER BY 1, 2"), wanted) for text in [query, "TABLE totals"]))
    expect(a.rows("SELECT w::varchar(9), w, GROUPING(w) FROM t GROUP BY ROLLUP (1, 2) ORDER BY 1, 2"), [("a", "a", 0), ("a", None, 0), (None, None, 1)], "0A000")
