# An import could not attach a partition after a new check

## How it showed

Found by the fixer of the import, a model, in the first run of the test below. Both sides added a check to a partitioned table, and the source then made a partition. The cut-over failed with 42804.

## Cause

The new partition had the check as `pg_dump` spells it, and its table had it as the operator did. The target took them for different checks.

## Fix

Before it is attached, a new partition gets each check of its table in the target's spelling.

## Tests

- `tests/bugs/import/an_import_copies_rows_that_have_outlived_their_check.py`
