"""S5: at PostgreSQL's READ COMMITTED, a write through a partitioned table waits for a change of one partition, and then fails with 40001.

Indexing, checking or truncating a partition thus fails the transactions that come to write meanwhile. One that names the partition goes on, as both do in PostgreSQL.

Promises: D39, D92. It is not among the cases under "When 40001 remains": an INSERT has read nothing, and waits for no row.
Cause (a guess): a statement takes its lock and its catalog by the table that it names. It meets the partition's lock only once it has been planned and is
writing (crates/sql/context/src/table_locks.rs), and is not planned again.
Shown 3 of 3. It holds with ON_POSTGRES=1, and with CONTROL=1, in which the writer names the partition.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    if not os.environ.get("ON_POSTGRES"):
        Session(s.url).must("ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql'")
    admin, writer, cases = Session(s.urls[0]), Session(s.urls[1]), []
    table = "orders_low" if os.environ.get("CONTROL") else "orders"
    admin.must("CREATE TABLE orders (id int PRIMARY KEY, total int) PARTITION BY RANGE (id)",
               "CREATE TABLE orders_low PARTITION OF orders FOR VALUES FROM (0) TO (100)", "CREATE TABLE payments (id int)")
    for id, change in enumerate(["CREATE INDEX ON orders_low (total)", "ALTER TABLE orders_low ADD CHECK (total > 0)", "TRUNCATE orders_low"]):
        admin.must("BEGIN", change)
        writer.must("BEGIN", f"INSERT INTO payments VALUES ({id})")
        insert = writer.waiting(f"INSERT INTO {table} VALUES ({id}, 10)")
        admin.must("COMMIT")
        cases.append((f"an INSERT and its COMMIT after {change}", (insert.result(20), writer("COMMIT")), (1, -1)))
    expect_all(*cases)
