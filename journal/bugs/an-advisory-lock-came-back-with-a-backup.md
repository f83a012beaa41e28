# An advisory lock came back with a backup

Found by the tester of the operator's tools, a model.

## How it showed

A restored cluster refused a lock for 15 s, although nobody held it.

## Cause

The rows of sessions' locks were restored with all else.

## Fix

`is_restored` leaves them out, for a restore and for a standby. That also mends existing backups.

## Test

`backup/a_restored_cluster_has_no_advisory_lock_of_its_source.py`.
