"""S5: in `bids LEFT JOIN asks USING (price)`, `price` counts as `bids.price` even if the two columns differ in precision. So a few queries with `GROUP BY` or `DISTINCT` run that PostgreSQL rejects.

Seen on 4f9b8974. Their rows are right, but PostgreSQL cannot restore the dump of such a view. The joined column is a cast there, and here the side's own.
"""
# Expected to fail until its bug is fixed.
from rig import *

JOIN = "FROM bids b LEFT JOIN asks a USING (price)"
QUERIES = {f"SELECT (SELECT DISTINCT price ORDER BY b.price) {JOIN}": "42P10",
           f"SELECT (SELECT b.price + 1) {JOIN} GROUP BY price": "42803",
           f"SELECT (SELECT price + 1) {JOIN} GROUP BY price": "42803"}

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE bids (price numeric(5, 2))", "CREATE TABLE asks (price numeric)")
    expect_all(*((query, a(query), wanted) for query, wanted in QUERIES.items()))
