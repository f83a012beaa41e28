"""S1: committed changes are silently not sent, if their transaction then detaches their partition and adds it to the publication by its own name.

That is how a migration keeps a detached partition published with no gap. The partition was published at each change, through its table.

Promises: D75, D120, D360.
Cause: `Definition::of` in crates/sql/catalog/src/table_event.rs narrows a changed publication to the table's ancestors of that moment,
which are none after the detach. `Retracing::new` in crates/sql/publisher/src/decoder/retrace.rs uses that for the earlier changes too.
Seen 3 of 3. It holds with ON_POSTGRES=1, and with CONTROL=1, which leaves the publication alone.
"""
# Expected to fail until its bug is fixed.
from _follower import Follower
from rig import *

TABLES = "CREATE TABLE orders (id int PRIMARY KEY, state text) PARTITION BY RANGE (id); CREATE TABLE orders_0 PARTITION OF orders FOR VALUES FROM (0) TO (10)"
PUBLISH = "" if os.environ.get("CONTROL") else "ALTER PUBLICATION shop ADD TABLE orders_0;"

with server() as publisher, postgres() as subscriber:
    source = Session(publisher.url)
    source.must(TABLES, "INSERT INTO orders VALUES (1, 'open')", "CREATE PUBLICATION shop FOR TABLE orders")
    copy = Follower(publisher, subscriber, TABLES, "shop")
    source.must(f"""BEGIN; UPDATE orders SET state = 'closed'; INSERT INTO orders VALUES (2, 'closed');
                    ALTER TABLE orders DETACH PARTITION orders_0; {PUBLISH} COMMIT""")
    expect(copy.rows("TABLE orders_0 ORDER BY id"), source.rows("TABLE orders_0 ORDER BY id"), what="the subscriber's rows")
