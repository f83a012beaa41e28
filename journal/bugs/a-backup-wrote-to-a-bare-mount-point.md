# A backup wrote to a bare mount point

Found by the tester of backups and upgrades; outside assumptions, a model.

## How it showed

With its volume unmounted for three seconds, `backup --follow` went on without a word, and no later commit could be restored. The tester of the operator's tools, a model, later got the same by renaming the backup.

## Cause

The library makes every missing directory of a path, the archive's own too. The follower resumed after the last file that it listed, and let the cluster drop all before it.

## Fix

A local archive is reached through an open handle on its directory, so a write lands in that directory or fails. A long command opens it for each step, and asks whether it holds this very backup. So does each bucket of a full copy.
Before the slot advances, the segments since its last advance must be found to join.

That costs two more small reads of the store for each segment, and two for the check. No commit waits for them.

## Test

`backup/a_continuous_backup_outlasts_its_volume_being_away.py`, `backup/a_backup_that_is_renamed_while_it_is_followed_loses_no_commit.py`.

## Options that were dropped

A look at the path before and after each write leaves a window. One handle for the command's life would keep the volume from being unmounted, and would follow a directory that has been deleted.
