"""S5: a record of unknown shape can be cast to a composite type, and an operand may be a column of which only a cast is grouped. PostgreSQL rejects both.

Seen on eaac8eb4.
"""
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE t (id int, v varchar)", "INSERT INTO t VALUES (1, 'a'), (2, 'b')",
           "CREATE FUNCTION pair() RETURNS record LANGUAGE sql AS $$SELECT 1, 'a'::varchar$$",
           "CREATE FUNCTION typed() RETURNS t LANGUAGE sql AS $$SELECT 1, 'a'::varchar$$")
    expect_all(*((text, a(text), wanted) for text, wanted in [
        ("SELECT pair()::t", "42846"),
        ("SELECT array_agg((id, v))::t[] FROM t", "42846"),
        ("SELECT v IS NULL FROM t GROUP BY v::text", "42803"),
        ("SELECT coalesce(v, '') FROM t GROUP BY v::text", "42803"),
        ("SELECT CASE WHEN true THEN v END FROM t GROUP BY v::text", "42803"),
        ("SELECT ARRAY[v] FROM t GROUP BY v::text", "42803"),
        ("SELECT concat(v) FROM t GROUP BY v::text", "42803"),
        ("SELECT typed()::record::t::text", "(1,a)"),
        ("SELECT nullif(typed(), t)::t::text FROM t WHERE id = 2", "(1,a)"),
        ("SELECT v IS NULL FROM t GROUP BY v::text, 1", False),
        ("SELECT count(*) FILTER (WHERE v IS NULL) FROM t GROUP BY v::text", 0),
        ("SELECT coalesce(upper('z'), v) FROM t GROUP BY v::text", "Z"),
    ]))
