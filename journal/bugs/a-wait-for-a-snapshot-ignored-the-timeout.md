# A wait for a snapshot ignored the timeout

Found by the tester of the record, a model.

## How it showed

With the sequencer paused, a query with a `statement_timeout` of 100 ms, or one that was cancelled, took 1.95 s and got 40001.

## Cause

Only a statement's execution was watched. It waits for admission, its snapshot, its catalog and the newest rights before that.

## Fix

Those waits now end at a cancel or a timeout, with 57014. The ones that may load a catalog get 0.9 s more. Otherwise sessions whose timeout is shorter than a load would each begin one, and none would finish.

## Test

`limits/a_wait_for_a_snapshot_heeds_statement_timeout.py`.
