# A column that only a partition generated stopped a cut-over

## How it showed

Found by a model that ran the slow set on 0.4.0. The cut-over failed with 42804.

## Cause

Since partitions are carried as such, the target must attach this one. Like PostgreSQL 16, it refuses a generated column that the table lacks.

## Fix

The column comes as an ordinary one, with its values. The check lists that as unsupported, and the cut-over names it.

## Tests

- `tests/bugs/import/partitions_of_any_layout_are_followed_as_one_table.py`
