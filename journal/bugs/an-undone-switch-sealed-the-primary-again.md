# An undone switch sealed the primary again

Found by the tester of backups and upgrades, a model.

## How it showed

Seconds after `demote --undo`, every commit failed with 25006.

## Cause

The follower of the stopped backup woke, met the seal, and sealed the cluster.

## Fix

A cluster is sealed only in a change of topology that still has the backup's slot. An undo drops the slot of a sealed archive in the change that opens the cluster.

## Test

`backup/a_primary_stays_open_after_a_switch_is_undone.py`.
