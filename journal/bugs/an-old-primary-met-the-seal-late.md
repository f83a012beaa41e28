# An old primary met the seal only with its next segment

Found by the tester of backups and upgrades, a model.

## How it showed

With `--interval 60`, two primaries took commits for up to a minute.

## Cause

The follower learned of the seal only when a write was refused.

## Fix

It looks for the seal every 400 ms, beside the copy. A look does not wait for an earlier one that hangs. That is five small reads of the store a second.

## Test

`backup/an_old_primary_meets_the_seal_within_a_second_at_any_interval.py`, `backup/an_old_primary_that_can_only_read_the_backup_meets_the_seal.py`.
