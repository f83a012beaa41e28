"""S5: a query may use a column although it groups only by a cast of it that changes no value, such as `varchar` to `text`. PostgreSQL fails with 42803. The value shown is the group's.

Seen on b3283837. Such a cast usually leaves no trace. To reject these queries, we would have to place a cast everywhere that PostgreSQL has an implicit one, or else reject some that it runs.
"""
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE DOMAIN amount AS int", "CREATE TABLE seats AS SELECT 'a'::varchar(9) AS v, 1.5::real AS r, 4::amount AS d")
    expect_all(*((text, a.rows(text), "42803") for text in [
        "SELECT v FROM seats GROUP BY v::text",
        "SELECT v FROM seats GROUP BY ROLLUP (v::text)",
        "SELECT r FROM seats GROUP BY r::float8",
        "SELECT d FROM seats GROUP BY d::int",
    ]))
