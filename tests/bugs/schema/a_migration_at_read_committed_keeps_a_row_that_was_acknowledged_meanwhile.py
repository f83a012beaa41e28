"""S1: Under PostgreSQL's READ COMMITTED, a migration that copies a table and drops it destroys a row that was committed in between.

Both commits are acknowledged. docs/sql/schema.md says that such a transaction "fails if it has read what was written, at any isolation level. So a
migration that copies rows and drops the old ones loses none". PostgreSQL loses this row too, so this is a promise of Ledgerline's own, and does
not run there. TRUNCATE, and dropping a column that an UPDATE has copied, lose it in the same way. Failing either side is enough.
Promise: D118. No fault.
Cause, not traced in the code: at this level each statement has a new snapshot, and the reads of earlier ones seem not to be kept for the commit.
Seen in 3 of 3 runs. Control: it holds with CONTROL=1, which leaves the database at the default level.
"""
from rig import *

with cluster() as s:
    if not os.environ.get("CONTROL"):
        Session(s.url).must("ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql'")
    a, b = Session(s.urls[0]), Session(s.urls[1])
    a.must("CREATE TABLE orders (id int PRIMARY KEY)", "CREATE TABLE new_orders (id bigint PRIMARY KEY)", "INSERT INTO orders VALUES (1)",
           "BEGIN", "INSERT INTO new_orders SELECT * FROM orders")
    insert = b.waiting("INSERT INTO orders VALUES (2)", 2)
    a("DROP TABLE orders")
    a("COMMIT")
    if insert.result(30) == 1:
        table = a("SELECT coalesce(to_regclass('orders')::text, 'new_orders')")
        expect(a.rows(f"SELECT id FROM {table} ORDER BY id"), [(1,), (2,)], what="the orders")
