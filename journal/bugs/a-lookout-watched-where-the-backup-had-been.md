# A lookout watched where its backup had been

Found by the tester who tried to break the fixes of storage and recovery, a model.

## How it showed

After a backup was moved and followed at its new place, a promotion did not seal an old primary whose `--follow` had died.

## Cause

The place came from the slot's name, which says where the backup was begun.

## Fix

`--follow` records its place in the slot's state, and lookouts follow that.

## Test

`backup/an_old_primary_is_sealed_although_its_backup_has_moved.py`.
