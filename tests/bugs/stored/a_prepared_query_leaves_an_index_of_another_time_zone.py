"""S2: after SET timezone, a statement that was prepared before it misses rows, if it reads an index whose function only claims to be immutable.

Seen on 877ea62. A new plan does without an index whose entries the session would compute differently, but a kept plan goes on using it.
PostgreSQL believes the claim, and misses the row in both ways. A fix: plan such a statement again when the time zone has changed.
"""
from rig import *

COUNT = "SELECT count(*) FROM sales WHERE day(at) = '2024-01-02'"
with cluster() as c:
    s = Session(c.url)
    s.must("SET timezone = 'UTC'", "CREATE FUNCTION day(timestamptz) RETURNS date IMMUTABLE LANGUAGE sql AS 'SELECT $1::date'",
           "CREATE TABLE sales (id int PRIMARY KEY, at timestamptz)", "CREATE INDEX ON sales (day(at))",
           "INSERT INTO sales VALUES (1, '2024-01-01 20:00+00')", f"PREPARE counted AS {COUNT}", "EXECUTE counted", "SET timezone = 'Asia/Tokyo'")
    expect_all(("the query", s(COUNT), 1), ("the same, prepared", s("EXECUTE counted"), 1))
