"""S2: grouping sets miss a key with a subquery or a COLLATE in a window's order, and a key behind two casts. They also refuse a subquery that reads other rows than the output that it resembles.

Seen on b3283837.
"""
from rig import *

SOLD = "v IN (SELECT name FROM fans)"
BYTEWISE = 'v COLLATE "C"'

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE seats AS SELECT 1 AS n, 'a'::varchar(9) AS v, 'b' AS x", "CREATE TABLE fans (name text, town text)", "INSERT INTO fans VALUES ('y', 'z'), ('y', 'z')")
    expect_all(*((text, a.rows(text), wanted) for text, wanted in [
        (f"SELECT {SOLD}, rank() OVER (ORDER BY {SOLD}) FROM seats GROUP BY CUBE ({SOLD}, v) ORDER BY 1", [(False, 1), (False, 1), (None, 3), (None, 3)]),
        ("SELECT (SELECT 1), count(*) OVER (PARTITION BY (SELECT 1)) FROM seats GROUP BY ROLLUP ((SELECT 1)) ORDER BY 1", [(1, 1), (None, 1)]),
        ("SELECT (SELECT seats.n), rank() OVER (ORDER BY (SELECT seats.n)) FROM seats GROUP BY (SELECT seats.n)", [(1, 1)]),
        (f"SELECT rank() OVER (ORDER BY {BYTEWISE}) FROM seats GROUP BY {BYTEWISE}", [(1,)]),
        (f"SELECT {BYTEWISE}, rank() OVER (ORDER BY {BYTEWISE}) FROM seats GROUP BY ROLLUP ({BYTEWISE}, v) ORDER BY 1", [("a", 1), ("a", 1), (None, 3)]),
        ("SELECT v::text::varchar FROM seats GROUP BY ROLLUP (v::text, v::varchar) ORDER BY 1", [("a",), (None,), (None,)]),
        ("SELECT upper(x::varchar) FROM seats GROUP BY ROLLUP (x, x::varchar) ORDER BY 1", [("B",), ("B",), (None,)]),
        ("SELECT (SELECT count(*) FROM fans) FROM seats GROUP BY ROLLUP ((SELECT count(*) FROM seats))", [(2,), (2,)]),
        ("SELECT (SELECT max(name) FROM fans) FROM seats GROUP BY ROLLUP ((SELECT max(town) FROM fans))", [("y",), ("y",)]),
        ("SELECT (SELECT count(*) FROM fans WHERE name = 'y') FROM seats GROUP BY ROLLUP ((SELECT count(*) FROM fans WHERE name = 'z'))", [(2,), (2,)]),
    ]))
