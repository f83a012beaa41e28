"""S5: under PostgreSQL's READ COMMITTED, a migration that reads a table and replaces or drops a plain view of it gets 40001 if anybody writes the table.

Nobody writes through the view. Beside steady writers no retry helps. This is new in 69e2666d: 0.4.0 commits it.
Promise: D39 (a conflict gives 40001 only in the listed cases).
Cause: `require_reads_of` (crates/sql/ddl/src/lib.rs) now requires all reads of the table below any view that could be written. The migration
locks only the view, so the table's own writers do not wait, as they do for a change of the table.
Seen in 3 of 3 runs. It holds with ON_POSTGRES=1.
"""
from _sessions import *

with server() as s:
    use_read_committed(s)
    (migration, shop), cases = sessions(s, 2), []
    shop.must("CREATE TABLE orders (id serial PRIMARY KEY, total int)", "CREATE TABLE sums (total bigint)",
              "CREATE VIEW large_orders AS SELECT * FROM orders WHERE total > 100")
    for change in "CREATE OR REPLACE VIEW large_orders AS SELECT * FROM orders WHERE total > 200", "DROP VIEW large_orders":
        migration.must("BEGIN", change, "INSERT INTO sums SELECT sum(total) FROM orders")
        order = shop.waiting("INSERT INTO orders (total) VALUES (5)")
        cases.append((f"the COMMIT after {change}, and the order", (migration("COMMIT"), order.result(20)), (-1, 1)))
    expect_all(*cases)
