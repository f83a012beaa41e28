"""S2: if a statement moves several rows between partitions, the stream can send a row's insert before its delete.

So for a moment the row is there twice, which the publisher never had. A subscriber whose table is keyed by the id alone, as is usual
where the publisher's key has the partition's column only because it must, stops for good with a duplicate key. A consumer that keeps
the last change of each id ends without the row.

Promises: D120 (the changes that statements made, in their order), D362.
Cause, by reading: each partition's part of a statement goes into the change list by itself (`note_changes` in
crates/sql/executor/src/write/change_list.rs), so the rows that enter one partition come before those that leave the next.
Seen 3 of 3, with subscribers 15 and 18. It holds with ON_POSTGRES=1.
"""
# Expected to fail until its bug is fixed.
from _follower import Follower
from rig import *

with server() as publisher, postgres() as subscriber:
    source = Session(publisher.url)
    source.must("CREATE TABLE orders (id int, stage int, PRIMARY KEY (id, stage)) PARTITION BY LIST (stage)",
                *(f"CREATE TABLE orders_{stage} PARTITION OF orders FOR VALUES IN ({stage})" for stage in (1, 2, 3)),
                "INSERT INTO orders VALUES (1, 1), (2, 2)", "CREATE PUBLICATION shop FOR TABLE orders WITH (publish_via_partition_root)")
    copy = Follower(publisher, subscriber, "CREATE TABLE orders (id int PRIMARY KEY, stage int)", "shop")
    for change in "stage + 1", "stage - 1", "3 - stage":
        source.must(f"UPDATE orders SET stage = {change}")
        expect(copy.rows("TABLE orders ORDER BY id"), source.rows("TABLE orders ORDER BY id"), what=f"after SET stage = {change}")
