"""S1: Under PostgreSQL's READ COMMITTED, a migration that copies rows by an index, drops that index and then the table destroys a row that was committed in between.

Both commits are acknowledged. PostgreSQL loses the row too, so this does not run there. 0.4.0 has the bug too.
Promise: D118. No fault.
Cause: `require_reads_left_behind` (crates/sql/ddl/src/lib.rs) asks only for reads of the indexes that the table still has, and
`keeps_all_of` lets DROP INDEX pass. So the read of the dropped index is never required.
Seen 3 of 3 on ab955256. Control: it holds with CONTROL=1, which leaves the DROP INDEX out.
"""
import os

from rig import Session, cluster, expect

with cluster() as s:
    Session(s.url).must("ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql'")
    a, b = Session(s.urls[0]), Session(s.urls[1])
    a.must("CREATE TABLE orders (id int PRIMARY KEY, state text)", "CREATE INDEX by_state ON orders (state)",
           "CREATE TABLE new_orders (id bigint PRIMARY KEY, state text)", "INSERT INTO orders VALUES (1, 'open')",
           "INSERT INTO orders SELECT g, 'closed ' || g FROM generate_series(10, 300) g", "ANALYZE orders",
           "BEGIN", "INSERT INTO new_orders SELECT * FROM orders WHERE state = 'open'")
    insert = b.waiting("INSERT INTO orders VALUES (2, 'open')", 2)
    if not os.environ.get("CONTROL"):
        a("DROP INDEX by_state")
        a("CREATE INDEX by_state ON new_orders (state)")
    a("DROP TABLE orders")
    a("COMMIT")
    if insert.result(30) == 1:
        table = a("SELECT coalesce(to_regclass('orders')::text, 'new_orders')")
        expect(a.rows(f"SELECT id FROM {table} WHERE state = 'open' ORDER BY id"), [(1,), (2,)], what="the open orders")
