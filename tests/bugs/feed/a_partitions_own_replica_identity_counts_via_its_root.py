"""S5: with publish_via_partition_root, REPLICA IDENTITY FULL on the partitions is ignored. Under a row filter every UPDATE and DELETE then fails with 42P10.

PostgreSQL goes by the partition's identity, since ALTER TABLE on the root does not pass it down. Setting it on the root too is a way round.

Promises: D50, D180.
Cause: `Catalog::require_followable` in crates/sql/catalog/src/object/publication.rs asks the root, and not the partition, what identifies a row.
Shown 3 of 3. It holds with ON_POSTGRES=1, and with CONTROL=1, which sets the root's identity too.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE orders (id int PRIMARY KEY, state text) PARTITION BY RANGE (id)", "CREATE TABLE part PARTITION OF orders DEFAULT",
           "ALTER TABLE part REPLICA IDENTITY FULL", *["ALTER TABLE orders REPLICA IDENTITY FULL"] * bool(os.environ.get("CONTROL")),
           "CREATE PUBLICATION shop FOR TABLE orders WHERE (state = 'paid') WITH (publish_via_partition_root)", "INSERT INTO orders VALUES (1, 'new')")
    expect_all(("an UPDATE", a("UPDATE orders SET state = 'paid'"), 1), ("a DELETE", a("DELETE FROM orders"), 1))
