"""S5: a dump does not restore if a materialized view reads another whose name sorts after its own: the view stays without rows.

The dump refreshes the views by name. The first refresh fails with 55000, so `psql -1 -v ON_ERROR_STOP=1` and `pg_restore -1` restore
nothing, and otherwise each query of the view fails. It is the same on PostgreSQL and on Ledgerline as the dump's target.

Promises: D97, D254.
Cause, a guess: `pg_depend` (crates/sql/introspection) lacks the rows that lead from a materialized view to its rule, and on to what
that reads. `pg_dump` orders the refreshes by those.
Seen 3 of 3, with pg_dump 15 and 18. It holds with ON_POSTGRES=1.
"""
# Expected to fail until its bug is fixed.
from _round_trip import case
from rig import *

SALES = ["CREATE TABLE orders AS SELECT g % 2 AS event, g AS total FROM generate_series(1, 4) g",
         "CREATE MATERIALIZED VIEW sales AS SELECT event, sum(total) FROM orders GROUP BY event"]

with server() as it:
    expect_all(case(it, "direct", [*SALES, "CREATE MATERIALIZED VIEW best AS SELECT max(sum) FROM sales"], "TABLE best"),
               case(it, "through_a_view", [*SALES, "CREATE VIEW shown AS TABLE sales", "CREATE MATERIALIZED VIEW best AS SELECT max(sum) FROM shown"], "TABLE best"))
