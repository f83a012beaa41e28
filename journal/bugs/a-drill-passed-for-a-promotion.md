# A drill passed for a promotion

Found by the tester of backups and upgrades, a model.

## How it showed

After `promote --drill`, a real `promote` said "promoted already", though the cluster was stale and the backup unsealed.

## Cause

Both left the same standing, and nothing else was asked.

## Fix

A promotion counts only if the archive names this cluster as its heir. See [the states of a switch](../the-states-of-a-switch.md).

## Test

`backup/a_promotion_after_a_drill_seals_the_backup_or_fails.py`.
