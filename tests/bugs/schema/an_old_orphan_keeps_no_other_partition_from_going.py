"""S5: Once a row has been orphaned with foreign keys turned off, no partition of its parent table can be detached or dropped, not even an empty one. Each try fails with 23503.

An operator removes one order under `session_replication_role = replica`, and its ticket stays. From then on the job that expires old partitions fails, although
no ticket refers to those. PostgreSQL looks only for rows that refer to the partition. `VALIDATE CONSTRAINT` of the valid key fails too, where PostgreSQL does nothing.

Promises: D291 (such a partition can be dropped if, and only if, no row refers to it), and D562.

Cause (read, and borne out by the control): `review_rows` in crates/sql/ddl/src/partition/conform.rs spares old orphans only if the key is `NOT VALID`.
Since 329fa875 a valid key can have them too. `orphans::written_again` in crates/sql/executor/src/write/foreign has the same assumption.

Suggested fix: always pass the former parent, so that only the rows which referred to the partition count.

It showed in every run. 0.4.1 refuses the setting with 0A000.
Control: ON_POSTGRES=1. With CONTROL=1 the ticket is deleted with its order, and the test holds.
"""
# Expected to fail until its bug is fixed.
from rig import *

with server() as running:
    sql = Session(running.url)
    sql.must(
        "CREATE TABLE orders (id int PRIMARY KEY) PARTITION BY RANGE (id)",
        *(f"CREATE TABLE orders_{n} PARTITION OF orders FOR VALUES FROM ({n}00) TO ({n + 1}00)" for n in (1, 2, 3)),
        "CREATE TABLE tickets (id int PRIMARY KEY, order_id int REFERENCES orders)",
        "INSERT INTO orders VALUES (100), (300), (301); INSERT INTO tickets VALUES (1, 300), (2, 301)",
    )
    if sql("SET session_replication_role = replica") == "0A000" or os.environ.get("CONTROL"):
        sql.must("DELETE FROM tickets WHERE id = 1")
    sql.must("DELETE FROM orders WHERE id = 300", "RESET session_replication_role")
    expect_all(
        ("detaching a partition to which no ticket refers", sql("ALTER TABLE orders DETACH PARTITION orders_1"), -1),
        ("detaching an empty one", sql("ALTER TABLE orders DETACH PARTITION orders_2"), -1),
        ("detaching one to which a ticket refers", sql("ALTER TABLE orders DETACH PARTITION orders_3"), "23503"),
    )
