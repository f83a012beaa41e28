# A demote waited for ever for a lost slot

Found by the tester of open leads, a model.

## How it showed

`demote` stopped all commits, and waited for a follower that could never catch up.

## Cause

It asked only whether the slot existed.

## Fix

It reads the row log after the archive's end before it seals the cluster, and in every round afterwards.

## Test

`backup/a_demote_ends_if_its_backup_has_lost_its_slot.py`.
