# A partition's old rows got a later default

## How it showed

Found by the tester of constraints, a model. One `ALTER TABLE` added a column, changed its default, and added or dropped the primary key. Old rows got the second default.

## Cause

Rewrites were planned in two places. The one for a key that a partition gets from its parent did not know the statement's values for old rows.

## Fix

Both call `plan_rewrite`, and the values are kept for as long as the statement runs.

## Tests

- [`old_rows_of_partitions_get_the_default_with_which_their_column_was_added`](../../tests/stories/partitions/constraints_and_triggers.story)
- The session's script `tests/stories/partitions/partition_families.story`
