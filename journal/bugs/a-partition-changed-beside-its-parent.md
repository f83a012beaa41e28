# A partition changed beside its parent

## How it showed

Found by the tester who followed public reports of other systems' bugs, a model. `SET NOT NULL` on a partitioned table and `DROP NOT NULL` on its partition both committed.

## Cause

The partition complied already, so the parent's change neither wrote its definition nor relied on it.

## Fix

A change of anything that partitions inherit relies on the names of them all. The other way round, where a partition's change relies on its ancestors, would have made a load or a `TRUNCATE` of one partition clash with the creation of another.

## Tests

- [`a_partition_cannot_drop_not_null_while_its_parent_sets_it`](../../tests/stories/partitions/constraints_and_triggers.story)
- `a_partition_keeps_what_its_parent_is_coming_to_ask_of_it`, which forces both orders
