"""S2: a subscriber gets rows that the root's filter leaves out, if another of its publications has the table without `publish_via_partition_root`.

PostgreSQL goes only by the publications that send the highest ancestor. Here all rows come, under the root's name.

Promises: D362, D180.
Cause: `PgOutput::sieve` in crates/sql/publisher/src/output/pgoutput.rs counts each publication that `sends` the root, also one that
sends nothing under its name. Seen 3 of 3, with subscribers 15 and 18. It holds with ON_POSTGRES=1.
"""
# Expected to fail until its bug is fixed.
from _follower import Follower
from rig import *

TABLES = "CREATE TABLE orders (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE orders_0 PARTITION OF orders DEFAULT"

with server() as publisher, postgres() as subscriber:
    source = Session(publisher.url)
    source.must(TABLES, "CREATE PUBLICATION recent FOR TABLE orders WHERE (id > 100) WITH (publish_via_partition_root)",
                "CREATE PUBLICATION parts FOR TABLE orders")
    copy = Follower(publisher, subscriber, TABLES, "recent, parts", "WITH (copy_data = false)")
    source.must("INSERT INTO orders VALUES (1), (101)")
    expect(copy.rows("TABLE orders ORDER BY id"), [(101,)], what="the subscriber's rows")
