"""S2: a subquery with `GROUP BY ROLLUP (o.n::bigint)`, where `o.n` is a narrower integer of the query around it, takes `o.n` for NULL in its total. So a HAVING on `o.n` loses that row.

Seen on 18dfe327 and 3d2ff08b. A cast to a wider integer leaves the slot as it is, so the key and the outer column cannot be told apart.
"""
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE seats AS SELECT 1 AS n")
    rolled_up = "SELECT x.* FROM seats o, LATERAL (SELECT {} FROM seats GROUP BY ROLLUP (o.n::bigint) {}) x".format
    expect_all(("the outer column", a.rows(rolled_up("o.n", "")), [(1,), (1,)]),
               ("the groups", a.rows(rolled_up("count(*)", "HAVING o.n > 0")), [(1,), (1,)]))
