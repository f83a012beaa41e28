# A rebuilt store never called a snapshot too old

Found by a tester of backups, a model. S5.

## How it showed

All stores had restarted, and one had been rebuilt. An interrupted backup then neither went on nor started over, for five minutes.

## Cause

A read ends as too old only if all replicas say so. A store that had got the keys after the snapshot said `Elsewhere` for the whole retention.

## Fix

A store that has the keys now, and did not have them at the snapshot, says `TooOld`. The gateway still asks the range's former replicas first. It costs nothing.

## Test

`tests/bugs/backup/a_backup_whose_snapshot_is_lost_starts_over.py`, and storage's `it_keeps_its_rows_and_fetches_only_those_that_changed`.
