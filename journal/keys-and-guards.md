# One order of keys, and schema changes as ordinary transactions

Two decisions that were made on paper before any code, and have not been measured against their rivals.

## Where the hash goes

Rising ids must spread over the cluster, one event's seats must be scannable, and a hot event must be
splittable. So a key needs both a hash and an order. The options:

| layout | a range is | copy, drop, split, merge | `ORDER BY id LIMIT 10` |
|---|---|---|---|
| wide hash · table · columns | one span | trivial | reads the whole table |
| table · columns on disk, hash only for routing | a filter over the whole store | each needs a full scan | one seek for each range |
| **one byte of hash · table · columns** | one span | trivial | 256 seeks, merged |

We took the third. Routers, checkers, storage and placement know only spans of plain bytes, and all that
knows about buckets is the SQL reader. The price is 256 lookups for a range of a *first* key column. The
planner softens it by reading up to 512 consecutive integers one by one. And one table's rising ids reach at
most 256 ranges at a time, which at 100 ranges is no limit, and at 10,000 would be.

The table's id is mixed into the hash. Leaving it out would put an account's wallet beside its index
entries, and an event's inventory beside its seats, so a checkout would ask three checkers and not five. It
would also put both of the hottest things in the system on one checker. ([Later](the-hot-checker.md) we did leave it out.)

## Ordering a change of schema

The first design had the sequencer start a generation for each change. That voids every commit in flight,
and it is a second step beside the write to the catalog, with its own ways of failing.

A transaction can instead *read* its tables' versions, and have that read validated like any other. One key
for each table would make one checker part of every commit. So there are 256, one in each bucket. A writer
validates the one in a bucket that it writes anyway, and a change of schema touches them all. It is a
reader-writer lock that is cheap for readers, made of parts that were already there. DDL became
transactional with no further work, and the sequencer still knows nothing about tables.

Every gateway subscribes to the guards of one bucket, so it knows the schema's version at any snapshot
without reading the catalog.

The cost is one shared intent for each table written. And a change must not starve behind a stream of
commits, which is why an attempt that waits at a checker holds its intents meanwhile.
