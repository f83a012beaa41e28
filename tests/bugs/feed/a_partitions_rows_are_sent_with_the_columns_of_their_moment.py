"""S1: with `publish_via_partition_root`, a subscriber gets NULL in place of committed values if their transaction then changes a column.

A migration writes rows of a partitioned table, and adds a column with a default or renames one before it commits. The stream sends
those rows with the columns of the commit, and NULL for each that the row did not have under that name. The subscriber applies that
and goes on, so it differs for good. If the table is dropped, its rows are not sent at all.

Promises: D360, D362, D120.
Cause: `PgOutput::row` in crates/sql/publisher/src/output/pgoutput.rs takes the root from the catalog of the commit, though the
partition is that of the change, and fills a column whose name the partition lacks with `unwrap_or_default()`.
Seen 3 of 3, with subscribers 15 and 18. It holds with ON_POSTGRES=1, and with CONTROL=1, which commits before the change of schema.
"""
# Expected to fail until its bug is fixed.
from _follower import Follower
from rig import *

between = "COMMIT; BEGIN;" * bool(os.environ.get("CONTROL"))

with server() as publisher, postgres() as subscriber:
    source = Session(publisher.url)
    source.must("CREATE TABLE orders (id int PRIMARY KEY, fan text) PARTITION BY RANGE (id)", "CREATE TABLE orders_0 PARTITION OF orders DEFAULT",
                "CREATE PUBLICATION shop FOR TABLE orders WITH (publish_via_partition_root)")
    # The subscriber's table is changed first, as docs/replication.md says.
    copy = Follower(publisher, subscriber, "CREATE TABLE orders (id int PRIMARY KEY, fan text, buyer text, currency text DEFAULT 'EUR')", "shop")
    source.must(f"BEGIN; INSERT INTO orders VALUES (1, 'ann'); {between} ALTER TABLE orders ADD currency text DEFAULT 'EUR'; COMMIT",
                f"BEGIN; INSERT INTO orders VALUES (2, 'bob'); {between} ALTER TABLE orders RENAME fan TO buyer; COMMIT")
    expect_all(("a column that is added afterwards", copy.rows("SELECT currency FROM orders WHERE id = 1"), [("EUR",)]),
               ("a column that is renamed afterwards", copy.rows("SELECT coalesce(fan, buyer) FROM orders WHERE id = 2"), [("bob",)]))
