"""S5: An empty partition cannot be detached while a NOT VALID foreign key to its table has an old orphan that has nothing to do with it. It gets 23503.

Promises: D291, D50.
Cause: `review_rows` in crates/sql/ddl/src/partition/conform.rs checks the whole key again, and not just the rows that refer to the partition.
Seen 3 of 3. Control: it holds with ON_POSTGRES=1.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE orders (id int PRIMARY KEY) PARTITION BY RANGE (id)", "CREATE TABLE early PARTITION OF orders FOR VALUES FROM (0) TO (10)",
           "CREATE TABLE late PARTITION OF orders FOR VALUES FROM (10) TO (20)",
           "CREATE TABLE items AS SELECT 15 AS order_id", "ALTER TABLE items ADD FOREIGN KEY (order_id) REFERENCES orders NOT VALID")
    expect(a("ALTER TABLE orders DETACH PARTITION early"), -1, "0A000")
