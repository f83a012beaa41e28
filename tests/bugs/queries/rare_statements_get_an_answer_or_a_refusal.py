"""S5: some rare statements that PostgreSQL answers fail with another code than 0A000, such as those with a date beyond all timestamps or an infinite frame. None gives a wrong value.

Observed at 4ffff453, in PostgreSQL's regression scripts.
"""
from rig import *

with server() as s:
    one = Session(s.url)
    one.must("CREATE TABLE t (a int, b int)", "CREATE UNIQUE INDEX ON t (a) WHERE b > 0")
    expect_all(*((text, one(text), wanted, "0A000") for text, wanted in [
        ("SELECT date '3000000-01-01' > timestamp '2000-01-01'", True),
        ("SELECT count(*) OVER (ORDER BY n RANGE BETWEEN 'Infinity' PRECEDING AND 'Infinity' FOLLOWING) FROM (SELECT 'Infinity'::float8) s (n)", 1),
        ("SELECT count(*) OVER (ORDER BY n RANGE BETWEEN CURRENT ROW AND 2 FOLLOWING) FROM (SELECT 9223372036854775807) s (n)", 1),
        ("SELECT bit_or(B'01')::text", "01"),
        ("SELECT '10.001.0.1'::inet::text", "10.1.0.1/32"),
        ("SELECT '7'::xid8::xid::text", "7"),
        ("SELECT 1::information_schema.cardinal_number", 1),
        ("SELECT jsonb '1' @? '$missing'", True),
        ("INSERT INTO t VALUES (1, 9) ON CONFLICT (a) WHERE b > 5 DO NOTHING", 1),
        ("SELECT count(*) FROM (SELECT 1) x, ((SELECT 1) x CROSS JOIN (SELECT 1) y) j", 1),
    ]))
