"""S2: `SET (a, b) = ROW(v.*, 1)` stores the text of the whole row `v` in `a`, and `SET (a, b) = ROW(v.*)` is rejected.

Observed at 4ffff453, in PostgreSQL's regression scripts.
"""
from rig import *

with server() as s:
    one = Session(s.url)
    one.must("CREATE TABLE t (id int PRIMARY KEY, a text, b int)", "INSERT INTO t VALUES (1, 'old', 0)")
    expect_all(*((text, one(f"{text} RETURNING t.a || t.b"), wanted) for text, wanted in [
        ("UPDATE t SET (a, b) = ROW(v.*, 1) FROM (VALUES ('x')) v (c)", "x1"),
        ("UPDATE t SET (a, b) = ROW(v.*) FROM (VALUES ('y', 2)) v (c, d)", "y2"),
        ("UPDATE t SET (a, b) = ROW(v.*, 1) FROM (VALUES ('z', 3)) v (c, d)", "42601"),
        ("UPDATE t SET (a, b) = ((v).*, '4') FROM (VALUES ('z')) v (c)", "z4"),
        ("INSERT INTO t VALUES (1, 'new', 5) ON CONFLICT (id) DO UPDATE SET (id, a, b) = ROW(excluded.*)", "new5"),
    ]))
