"""S1: Under PostgreSQL's READ COMMITTED, a migration that copies a partitioned table and drops it destroys a partition that was added in between.

Both commits are acknowledged, and the new partition's rows are nowhere. With two levels that happens even though
the migration has first renamed the table, which keeps plain writers out. In PostgreSQL a new partition waits for a transaction that has read its parent.
Promises: D118 and D280. No fault. Failing either side is enough.
Cause, not traced in the code: a query takes no lock, and at this level DROP goes by a newer catalog, with no check of the one that the copy had.
Seen in 3 of 3 runs. Control: it holds with CONTROL=1, which leaves the database at the default level, and on PostgreSQL.
"""
from rig import *

with server() as s:
    if not os.environ.get("CONTROL") and not os.environ.get("ON_POSTGRES"):
        Session(s.url).must("ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql'")
    a, b, cases = Session(s.urls[0]), Session(s.urls[1]), []
    for old, parent in ("orders", "orders"), ("old_orders", "recent"):
        a.must("DROP TABLE IF EXISTS orders, new_orders", "CREATE TABLE orders (year int) PARTITION BY RANGE (year)",
               "CREATE TABLE recent PARTITION OF orders FOR VALUES FROM (2030) TO (2040) PARTITION BY RANGE (year)",
               "CREATE TABLE first PARTITION OF recent FOR VALUES FROM (2030) TO (2031)", "INSERT INTO orders VALUES (2030)", "BEGIN")
        if old != "orders":
            a.must(f"ALTER TABLE orders RENAME TO {old}")
        a.must(f"CREATE TABLE new_orders AS SELECT * FROM {old}")
        year = 2040 if parent == "orders" else 2031
        added = b.waiting(f"CREATE TABLE second PARTITION OF {parent} FOR VALUES FROM ({year}) TO ({year + 1}); INSERT INTO second VALUES ({year})", 1.5)
        a(f"DROP TABLE {old}")
        a("COMMIT")
        if added.result(30) == 1:
            table = a("SELECT coalesce(to_regclass('orders')::text, 'new_orders')")
            cases.append((f"the copy of {old}", a.rows(f"SELECT year FROM {table} ORDER BY year"), [(2030,), (year,)]))
    expect_all(*cases)
