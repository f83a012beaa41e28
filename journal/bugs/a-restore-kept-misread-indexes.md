# A restore kept the indexes that 0.4.0 had misread

Found by the tester of upgrades, a model.

## How it showed

A backup of 0.4.0 was restored by this release. Its partial unique index with a misread `IN` list went on admitting duplicates, and nothing said so.

## Cause

Only `upgrade` rebuilt such indexes, and a restored cluster is born with the newest version, so nobody runs it.

## Fix

A whole restore ends with the same step. If duplicates stand in its way, it names them, and the restore still succeeds. After `--part` or a promotion, the manual says to run `upgrade`.

## Test

`tests/bugs/backup/a_restored_backup_of_0_4_0_has_indexes_that_do_what_they_say.py`.
