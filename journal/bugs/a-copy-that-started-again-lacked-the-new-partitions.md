# A copy that started again lacked the new partitions

## How it showed

Found by the tester of connectors, a model. The import failed for good with 23514.

## Cause

Only following and the cut-over rearranged partitions.

## Fix

The commit that empties the tables does too. A carried table that the source no longer has is set aside.

## Tests

- `tests/bugs/import/a_copy_that_starts_again_has_the_new_partitions.py`
- `tests/bugs/import/an_import_follows_the_upkeep_of_partitions_that_have_views.py`
