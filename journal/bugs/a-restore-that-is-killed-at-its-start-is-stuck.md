# A restore that is killed at its start is stuck

## How it showed

A restore that was killed while it formatted its new directory refused that directory when it was run again.

## Cause

It took its own half-made disks for the data of a cluster that had lost its topology.

## Fix

If the mark of an unfinished restore is there and the topology is not, it deletes those disks and begins again.

## Tests

`a_restore_that_was_killed_before_it_had_a_cluster_begins_again`, and `a_restore_that_is_killed_at_its_start_is_resumed` in tests/bugs/feed.

## Attempts to break it

A second engineer, who did not write the fix, killed a restore twice in a row after 10, 50, 150, 400 and 1,000 ms. The third run finished each time.

## Cost

None.
