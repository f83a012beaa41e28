"""S2: ON DELETE SET DEFAULT on a partitioned table stores each partition's own default, so the rows of an attached partition get NULL.

PostgreSQL stores the default of the table that has the foreign key. A table that was made by LIKE and then attached has no defaults of its own.
Promises: D274, D285 and D50. One session, no fault.
Cause: `act` (crates/sql/executor/src/write/foreign.rs) takes `default_value` from the partition that has the copy of the key.
Seen in 3 of 3 runs. Control: the row in the partition that was made by PARTITION OF is right; both are on PostgreSQL.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as s:
    a = Session(s.url)
    a.must("CREATE TABLE agents (id int PRIMARY KEY)", "INSERT INTO agents VALUES (0), (5)",
           "CREATE TABLE orders (year int, agent int DEFAULT 0 REFERENCES agents ON DELETE SET DEFAULT) PARTITION BY LIST (year)",
           "CREATE TABLE orders_2030 PARTITION OF orders FOR VALUES IN (2030)",
           "CREATE TABLE orders_2031 (LIKE orders)", "ALTER TABLE orders ATTACH PARTITION orders_2031 FOR VALUES IN (2031)",
           "INSERT INTO orders VALUES (2030, 5), (2031, 5)")
    if a("DELETE FROM agents WHERE id = 5") != "0A000":
        expect(a.rows("SELECT * FROM orders ORDER BY year"), [(2030, 0), (2031, 0)], what="the orders")
