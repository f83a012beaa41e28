"""S5: an array of anonymous records can be cast to one of a composite type, where PostgreSQL fails.

Seen on eaac8eb4.
"""
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE t (id int, n int)", "INSERT INTO t VALUES (1, 2)")
    expect_all(*((text, a(f"SELECT {text}::t[]::text FROM t"), wanted) for text, wanted in [
        ("(SELECT ARRAY[(1, 2)])", "42846"),
        ("ARRAY(SELECT (1, 2))", "42846"),
        ("ARRAY[(id, n)]", '{"(1,2)"}'),
        ("ARRAY[[(id, n)]]", '{{"(1,2)"}}'),
        ("array_agg(t)", '{"(1,2)"}'),
        ("array_agg((id, n)::t)", '{"(1,2)"}'),
    ]))
