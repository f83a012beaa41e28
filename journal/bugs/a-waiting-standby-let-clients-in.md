# A standby that waited for its backup let clients in

Found by the tester of backups and upgrades, a model.

## How it showed

Until the full copy was whole, the standby looked like an empty primary, and one commit spoiled it.

## Cause

The marker names the backup, so it was written only once that was known.

## Fix

A marker of its own closes the cluster meanwhile. Any restore may take its place.

## Test

`backup/a_standby_that_waits_for_its_backup_lets_nobody_in.py`.
