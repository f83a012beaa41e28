# A fence took the live rows around deleted ones

Found by the tester of storage, a model, on 0.4.0.

**How it showed.** Each replica had one flipped bit in a different deleted row. All three deleted the same live rows on both sides of the deleted run, and the range was never whole again.

**Cause.** RocksDB jumps over a bad block only if a range deletion also covers the key before it. So the deletion reaches to the nearest live rows, however far away. The store gave up all those keys, without asking a peer.

**Fix.** Before it deletes, `Salvage` reads all that it can there, and finds the exact keys of the bad block with scans that have an upper bound. The rows are written again in the same commit as the deletion. Only the block's own keys are given up.
Writing the live rows again would not have been enough: the knowledge that the keys between have *no* row must stay too, or no replica can answer a scan.

We considered fencing without a deletion, by dividing every scan at the fence. The repaired rows would still need one, and every read would pay for the check.

**What is left.** The block of a small, recent file spans the keys of many older rows. Nobody can tell which of them it had replaced, so they count as unreadable. If such spans overlap on all three replicas, those rows need a backup.

**Tests.** `tests/bugs/storage/damage_to_deleted_rows_costs_no_live_row.py`, and the story `damage_among_deleted_rows_costs_none_of_the_live_ones_around_them`, with two mutants.

The story `a_bad_block_costs_only_the_rows_of_its_file` counted the sound neighbours among the rows to be fetched, and so failed. Our first new count was wrong by one: its file ends with a sound block of one row.

**Cost.** None outside a repair.
