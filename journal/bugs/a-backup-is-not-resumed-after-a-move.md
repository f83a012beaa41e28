# A backup is not resumed after a move

## How it showed

A backup that was run again after ranges had moved was silent for two minutes, and failed.

## Cause

A snapshot is only on the replicas that a range had then. A reader knew those only from topologies that its own process had seen.

## Fix

If all the replicas that it knows have declined, and it has not seen the topology of the snapshot, it asks the other storage nodes.

## Tests

`a_new_process_reads_a_snapshot_from_before_its_ranges_moved` in the simulator, and `a_backup_is_resumed_after_ranges_have_moved` in tests/bugs/feed.

## Attempts to break it

A second engineer, who did not write the fix, deleted half the rows, moved the ranges twice and killed a storage node.
The backup resumed at once, and restored to the rows of its snapshot.

## Cost

Such a read may ask every storage node before it is answered, or found too old.
