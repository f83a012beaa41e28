# A view of a default partition stopped a cut-over

## How it showed

Found by an earlier tester, a model, as a lead. Once the source had a new partition, the cut-over could not drop the default one.

## Cause

The default partition was dropped and made anew, to move its rows.

## Fix

It is truncated and filled again.

## Tests

- `tests/bugs/import/an_import_follows_the_upkeep_of_partitions_that_have_views.py`
