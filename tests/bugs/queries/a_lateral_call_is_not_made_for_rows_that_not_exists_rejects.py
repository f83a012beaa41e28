"""S2: a refund job refunds every order, and not only those that its NOT EXISTS lets through, and it reports only those.

`SELECT … FROM orders o, LATERAL refund(o.id) WHERE NOT EXISTS (…)` returns one row, but 50 refunds are committed. PostgreSQL makes one. There that is the
planner's choice too, since the call is costly. The list of what is left to the plan (docs/sql/queries.md) does not have it.
Promise: D50.
Cause: `unnest` (crates/sql/planner/src/optimize.rs) puts the anti-join above all of FROM, and so above the volatile call, although it reads only the orders.
Seen on 088d0b04, 3 of 3. Control: CONTROL=1 says NOT IN, and holds. So does ON_POSTGRES=1.
"""
# Expected to fail until its bug is fixed.
from rig import *

UNUSED = "o.id NOT IN (SELECT id FROM admitted)" if os.environ.get("CONTROL") else "NOT EXISTS (SELECT FROM admitted a WHERE a.id = o.id)"

with server() as s:
    session = Session(s.url)
    session.must(
        *(f"CREATE TABLE {name} (id int PRIMARY KEY)" for name in ("orders", "admitted", "refunds")),
        "INSERT INTO orders SELECT generate_series(1, 50)",
        "INSERT INTO admitted SELECT generate_series(2, 50)",
        "CREATE FUNCTION refund(id int) RETURNS int LANGUAGE sql AS 'INSERT INTO refunds VALUES ($1) RETURNING 1'")
    expect_all(("the orders that are reported", session.rows(f"SELECT o.id FROM orders o, LATERAL refund(o.id) WHERE {UNUSED}"), [(1,)]),
               ("the refunds", session("SELECT count(*) FROM refunds"), 1))
