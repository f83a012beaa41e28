# A new partition kept a revoked right after an import

## How it showed

Found by the tester of connectors, a model. A role read a partition's hidden rows by a default privilege that the source had since revoked.

## Cause

The partition was created with the grants of its first row's moment. Neither the first dump nor the last had them, so nothing differed.

## Fix

[The cut-over mends all rights from the catalogs](an-import-kept-rights-that-its-source-had-revoked.md).

## Tests

- `tests/bugs/import/a_right_that_is_revoked_on_a_new_partition_is_not_imported.py`
- `tests/bugs/import/rights_and_partitions_that_change_at_random_are_imported.py`
