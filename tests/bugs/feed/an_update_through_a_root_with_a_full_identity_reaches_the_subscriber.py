"""S1: with `publish_via_partition_root`, a subscriber silently misses updates if the root has a full identity and a partition a primary key.

That is so after `ALTER TABLE root REPLICA IDENTITY FULL`, which does not reach the partitions, and for a root without a primary key
whose partitions each have one. The stream describes the root as identified by all columns, but sends updates without the old row.
A subscriber then finds no row to update. Under a row filter, a row that leaves it stays, and one that enters it never comes.
PostgreSQL refuses the filtered update, and its subscriber stops with an error at the other. Either is accepted here.

Promises: D360, D362, D363, D180.
Cause: `Sender::send_row` in crates/sql/publisher/src/sender.rs drops the old row by the partition's identity, while `PgOutput::row`
and `Catalog::require_followable` go by the root's.
Seen 3 of 3, with subscribers 15 and 18. It holds with ON_POSTGRES=1, and with CONTROL=1, which gives the partitions a full identity too.
"""
# Expected to fail until its bug is fixed.
from _follower import Follower
from rig import *

with server() as publisher, postgres() as subscriber:
    source = Session(publisher.url)
    source.must("CREATE TABLE seats (id int PRIMARY KEY, state text) PARTITION BY RANGE (id)", "CREATE TABLE seats_0 PARTITION OF seats DEFAULT",
                "ALTER TABLE seats REPLICA IDENTITY FULL", "INSERT INTO seats VALUES (1, 'free'), (2, 'sold')",
                "CREATE PUBLICATION free FOR TABLE seats WHERE (state = 'free') WITH (publish_via_partition_root)",
                "CREATE TABLE orders (id int NOT NULL, placed date, state text) PARTITION BY RANGE (placed)",
                "CREATE TABLE orders_0 PARTITION OF orders (PRIMARY KEY (id)) DEFAULT", "INSERT INTO orders VALUES (1, '2030-01-01', 'new')",
                "CREATE PUBLICATION orders FOR TABLE orders WITH (publish_via_partition_root)")
    if os.environ.get("CONTROL"):
        source.must("ALTER TABLE seats_0 REPLICA IDENTITY FULL", "ALTER TABLE orders_0 REPLICA IDENTITY FULL")
    seats = Follower(publisher, subscriber, "CREATE TABLE seats (id int PRIMARY KEY, state text)", "free")
    orders = Follower(publisher, subscriber, "CREATE TABLE orders (id int, placed date, state text)", "orders")
    assert source("UPDATE seats SET state = CASE id WHEN 1 THEN 'sold' ELSE 'free' END") in (2, "42P10"), source.complaint
    source("UPDATE orders SET state = 'paid'")
    expect_all(("the free seats", seats.rows("SELECT id FROM seats"), source.rows("SELECT id FROM seats WHERE state = 'free'")),
               ("the order", orders.rows("SELECT state FROM orders"), source.rows("SELECT state FROM orders"), "the subscriber has stopped"))
