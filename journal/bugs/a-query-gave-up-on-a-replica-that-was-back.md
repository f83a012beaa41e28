# A query gave up on a replica that was back

## How it showed

By reading, and then in the simulator. Two replicas had lost a snapshot in restarts, and the third had been silent for two seconds. From then on a read at that snapshot failed within 100 ms, without waiting for the third.

## Cause

A gateway gives up at once if one replica calls a snapshot too old and the others have long been silent, so that a writer does not wait with its locks held. But a replica counts as silent until its next answer, even if it is back.
That used to matter only past the retention. Since [a restarted replica says "too old"](a-lost-snapshot-was-asked-for-again-and-again.md), it could end a young snapshot too.

## Fix

Only a statement that writes, or a transaction that has locks, gives up early. A query such as `pg_dump`'s waits for its usual two seconds.

## Tests

`but_a_query_waits_for_the_last_replica_that_has_its_snapshot` in `crates/verify/simulator/tests/overload.rs`.

## Attempts to break it

A second review followed each caller of the read and the merging of equal reads, and ran nothing. The change decides only when a read fails, and each wait still ends with its patience. It found nothing beyond the cost below.

## Cost

A query whose last replica really is dead fails after two seconds, and not at once. So does a writer's read that is shared with such a query.
A writer still gives up early, which takes a restart of one replica and two seconds without an answer from each of the others that has the snapshot.
