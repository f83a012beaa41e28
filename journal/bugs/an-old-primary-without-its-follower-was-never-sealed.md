# An old primary without its `backup --follow` was never sealed

Found by the reader who listed the known bugs, a model.

## How it showed

After `promote`, both clusters acknowledged commits if the old one's `backup --follow` had died.

## Cause

Only that command looked at the backup.

## Fix

The supervisor of each machine with a sequencer looks for the backup's heir every 400 ms, on a thread of its own, and seals the cluster when there is one. It asks an object store only if it has been given a key. That costs 7.5 small reads a second for each backup. A primary that cannot reach the backup [still cannot know](../fencing-an-old-primary.md).

## Test

`backup/an_old_primary_that_cannot_reach_the_backup_takes_no_commit_after_a_promotion.py`. Despite its name, it only kills the command. The cut link has a test of its own.
