"""S1: A migration that alters a table, copies its rows and drops the old ones destroys a row that was inserted meanwhile.

Both commits are acknowledged. In PostgreSQL the first ALTER TABLE keeps writers out, at every isolation level, and migrations
rely on that. Here `Difference::write` (crates/sql/executor/src/ddl/difference.rs) fails only the writers that commit later than
the change, and the migration's own scan is an ordinary read of a snapshot. LOCK TABLE is refused by default, so a migration
cannot ask for more. Once a transaction has redefined a table, what it reads of that table should be required at commit, as
`Task::run` does with `require_table`. Failing either side with 40001 is enough.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    a, b = Session(s.urls[0]), Session(s.urls[1])
    a.must("CREATE TABLE orders (id int PRIMARY KEY, cents int)", "INSERT INTO orders VALUES (1, 100)",
           "BEGIN", "ALTER TABLE orders RENAME TO old_orders",
           "CREATE TABLE orders (id bigint PRIMARY KEY, cents bigint)", "INSERT INTO orders SELECT * FROM old_orders")
    insertion = b.waiting("INSERT INTO orders VALUES (2, 200)", 1)
    a("DROP TABLE old_orders")
    committed, inserted = a("COMMIT"), insertion.result(30)
    print(f"COMMIT gave {committed}, and INSERT {inserted}")
    if inserted == 1:
        expect(a.rows("SELECT * FROM orders ORDER BY id"), [(1, 100), (2, 200)], what="the orders")
