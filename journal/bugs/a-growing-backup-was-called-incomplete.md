# A growing backup was called incomplete

Found by the tester of backups and upgrades, a model.

## How it showed

`restore --check` named a missing segment of a sound backup.

## Cause

A directory's listing may have a file that was added meanwhile, and lack the one before it.

## Fix

At a gap, the segment is looked for by its name. If it is there, the listing counts as ending before it.

## Test

`backup/a_growing_backup_in_a_directory_is_not_called_incomplete.py`.
