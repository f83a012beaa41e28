# A trigger was not switched in partitions

## How it showed

Found by the tester who followed public reports of other systems' bugs and by the tester of constraints, both models. `ENABLE TRIGGER` left a trigger off in a partition, and a comment switched it on.

## Cause

A partition's copy was overwritten exactly when anything about the original had changed.

## Fix

A copy keeps its own switch. `ENABLE`, `DISABLE` and `CREATE OR REPLACE` set it in every partition, unless `ONLY` is said. A trigger that is replaced by one for the statement loses its copies.

## Tests

- [`enabling_a_partitioned_tables_trigger_enables_it_in_each_partition`](../../tests/stories/partitions/constraints_and_triggers.story)
- The session's script `tests/stories/partitions/partition_families.story`
