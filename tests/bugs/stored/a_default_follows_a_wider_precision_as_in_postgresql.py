"""S2: after a `timestamptz(0)`, `time(0)` or `interval(0)` column is widened, its default stores another value than in PostgreSQL.

The times stay rounded, where PostgreSQL's get their fraction back. With the interval it is the other way round.
Promise: D50 (lead L7).
Cause (a guess): a time's literal is stored as rounded for the column. PostgreSQL does that only for an interval's.
Seen in every run. It holds with ON_POSTGRES=1, and for `numeric`.
"""
from rig import *

with server() as s:
    client = Session(s.url)

    def stored(old, new, literal):
        client.must("DROP TABLE IF EXISTS t", f"CREATE TABLE t (x {old} DEFAULT '{literal}')", f"ALTER TABLE t ALTER x TYPE {new}")
        return client("INSERT INTO t DEFAULT VALUES RETURNING x::text")

    client.must("SET timezone = 'UTC'")
    expect_all(("numeric", stored("numeric(5,1)", "numeric(6,2)", "1.26"), "1.26"),
               ("timestamptz", stored("timestamptz(0)", "timestamptz", "2030-12-31 23:59:59.999"), "2030-12-31 23:59:59.999+00"),
               ("time", stored("time(0)", "time", "10:00:00.6"), "10:00:00.6"),
               ("interval", stored("interval(0)", "interval", "1.6 s"), "00:00:02"))
