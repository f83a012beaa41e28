"""S3: a consumer is sent unpublished columns and rows of a partitioned table, if the transaction that wrote them goes on to drop the table.

They come under the partition's name, without the root's column list and filter. A subscriber that has only the root stops for good.

Promises: D180, D362.
Cause: `PgOutput::row` in crates/sql/publisher/src/output/pgoutput.rs looks for the root in the catalog of the commit. If it is not
there, the row is sent as the partition's. Seen 3 of 3. It holds with ON_POSTGRES=1.
"""
# Expected to fail until its bug is fixed.
from _stream import Stream
from rig import *

with server() as publisher:
    Session(publisher.url).must(
        "CREATE TABLE orders (id int PRIMARY KEY, card text) PARTITION BY RANGE (id)", "CREATE TABLE orders_0 PARTITION OF orders DEFAULT",
        "CREATE TABLE marks (mark text)", "CREATE PUBLICATION shop FOR TABLE orders (id) WHERE (id > 1), marks WITH (publish_via_partition_root)",
        "SELECT pg_create_logical_replication_slot('feed', 'pgoutput')",
        "BEGIN; INSERT INTO orders VALUES (1, 'secret'), (2, 'secret'); DROP TABLE orders; COMMIT", "INSERT INTO marks VALUES ('the end')")
    stream, inserts = Stream(publisher.url, "feed", options="(proto_version '1', publication_names 'shop')"), []
    while b"the end" not in (message := stream.next(60)[1] or b""):
        inserts += [message] * message.startswith(b"I")
    stream.close()
    expect_all(("the rows that are sent", len(inserts), 1), ("those with the unpublished column", sum(b"secret" in it for it in inserts), 0))
