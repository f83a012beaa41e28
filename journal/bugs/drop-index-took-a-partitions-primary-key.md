# DROP INDEX took a partition's primary key

## How it showed

Found by the tester of open leads, a model. A partition had made its copy of a unique index its primary key, and lost that with the parent's index.

## Cause

A copy was dropped with its original, whatever had become of it.

## Fix

That takes `CASCADE`, which now also reaches what depends on the copies.

## Tests

- [`dropping_a_parents_index_takes_no_partitions_primary_key`](../../tests/stories/partitions/constraints_and_triggers.story)
- The session's script `tests/stories/partitions/partition_families.story`
