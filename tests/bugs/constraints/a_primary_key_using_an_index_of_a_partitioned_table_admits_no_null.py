"""S1: ADD PRIMARY KEY USING INDEX succeeds on a partitioned table whose rows have NULLs there, which leaves a primary key with several NULLs in it.

The table then breaks its own constraints. PostgreSQL refuses the statement with 0A000, and a table without partitions gets 23502.
Promises: D288, D31 and D50. One session, no fault.
Cause: `conform` (crates/sql/ddl/src/partition/conform.rs) marks a partition's columns NOT NULL and leaves the test to its rewrite. But the partition has
its copy of this index already, so it is not rewritten.
Seen in 3 of 3 runs. Control: the first case, which names columns, holds; both hold on PostgreSQL.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE orders (id int, year int) PARTITION BY LIST (year)", "CREATE TABLE orders_2030 PARTITION OF orders FOR VALUES IN (2030)",
           "INSERT INTO orders VALUES (NULL, 2030), (NULL, 2030)", "CREATE UNIQUE INDEX by_id ON orders (id, year)")
    expect_all(("a key of columns", a("ALTER TABLE orders ADD PRIMARY KEY (id, year)"), "23502"),
               ("a key using the index", a("ALTER TABLE orders ADD PRIMARY KEY USING INDEX by_id"), "23502", "0A000"))
