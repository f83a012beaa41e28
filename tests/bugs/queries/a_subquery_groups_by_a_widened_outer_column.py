"""S5: a subquery that groups by an outer query's column, cast to a wider integer, fails with 42803 if it also uses that column.

Seen on 255b9289, and not on 18dfe327. To the subquery that column is a constant.
"""
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE seats AS SELECT 1 AS n")
    expect_all(("an outer column", a("SELECT (SELECT o.n FROM seats GROUP BY o.n::bigint HAVING o.n > 0) FROM seats o"), 1),
               ("its own column", a("SELECT (SELECT i.n FROM seats i GROUP BY i.n::bigint) FROM seats o"), "42803"))
