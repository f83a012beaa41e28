"""S5: `avg` of huge floats and a regular expression that PostgreSQL finds too complex give the correct answer, where PostgreSQL gives an error.

Seen on fd00f39a, and documented since 95cb781. These are examples, and there are more of each kind.
The missing forms of functions and the spellings of intervals are mended. To fail these two would only take right answers away.
"""
# Expected to fail until its bug is fixed.
from rig import *

CASES = [("isfinite(interval '1 hour')", True),
         ("length('a'::bytea, 'UTF8')", 1),
         (""""timestamp"(date '2000-01-01', time '04:05')::text""", "2000-01-01 04:05:00"),
         ("interval '1 microsecon'::text", "00:00:00.000001"),
         ("interval 'P1e1D'::text", "10 days"),
         ("avg(x) FROM (VALUES (1e200::float8), (1)) v (x)", "22003"),
         ("'a' ~ repeat('x*y*z*', 1000)", "2201B")]

with server() as s:
    a = Session(s.url)
    expect_all(*[(text, a(f"SELECT {text}"), wanted, "0A000") for text, wanted in CASES])
