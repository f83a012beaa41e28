# ATTACH adopted an unfinished index

## How it showed

Found by the tester of constraints, a model. A unique constraint admitted duplicates in a table that had been attached with its own, made with `ONLY`.

## Cause

An index that was `ready` was adopted as the copy, although the partitions below had none.

## Fix

Only a complete index is adopted. The check of families fails any change after which an index is incomplete, unless it was made with `ONLY` and always has been.

## Tests

- [`an_attached_table_with_an_unfinished_index_gets_its_parents_unique_constraint`](../../tests/stories/partitions/constraints_and_triggers.story)
- The session's script `tests/stories/partitions/partition_families.story`
