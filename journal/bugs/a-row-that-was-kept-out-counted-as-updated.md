# A row that was kept out counted as updated

## How it showed

Found by the tester who followed public reports of other systems' bugs and by the tester of constraints, both models. An `UPDATE` counted and returned a row that a trigger had kept out of its new partition.

## Cause

The move gave a deletion, which its caller took for the update.

## Fix

The move gathers that deletion itself, and reports no change.

## Tests

- [`a_row_that_a_trigger_keeps_out_of_its_new_partition_is_not_reported_as_updated`](../../tests/stories/partitions/constraints_and_triggers.story)
- The session's script `tests/stories/partitions/partition_families.story`
