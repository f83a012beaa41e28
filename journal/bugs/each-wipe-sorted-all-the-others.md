# Each wipe sorted all the others

Found by the tester of storage, a model, on 0.4.0.

**How it showed.** Dropping 100 partitions stopped all three stores for about 40 s.

**Cause.** That makes 25,600 wipes. Each one threw away the set of all their keys, and the next one built it again.

**Fix.** `Wipes` files them by table and bucket, so adding one or asking about a key is a search in a tree. Histories use the same type.

That was not enough: on shared cores, reads still failed for 9 s in one run and 52 s in another. A profile showed the node estimating its own size, with one seek in every file for each run of keys between two wipes, several times a second.
It now measures a sample of the wipes, and works out its reserve only when it measures its disk. After 1,024 wipes it also stops looking whether a table is small enough to delete row by row.

**What is left.** Dropping thousands of tiny tables at once still looks at each one's buckets within a few turns.

**Tests.** `tests/bugs/storage/dropping_many_partitions_stops_no_other_table.py`.

**Cost.** None while there is no wipe.
