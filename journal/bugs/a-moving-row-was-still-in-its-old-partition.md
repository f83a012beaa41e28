# A moving row was still in its old partition

## How it showed

Found by the tester who followed public reports of other systems' bugs and by the tester of constraints, both models. A `BEFORE INSERT` trigger that skips duplicates found the moving row itself, so the `UPDATE` deleted it.

## Cause

The deletion was gathered together with the insertion, after the triggers.

## Fix

If the new partition has such a trigger, the deletion is gathered first. Where the row began is looked up then too, so a waiter still follows it.
An upsert may give a change up after its triggers have run, so it gets 0A000 for such a move. PostgreSQL gives that for every move by an upsert.

## Tests

- [`a_row_that_moves_has_left_its_partition_before_the_next_ones_trigger_runs`](../../tests/stories/partitions/constraints_and_triggers.story)
- The session's script `tests/stories/partitions/partition_families.story`, and `a_waiter_follows_a_row_that_a_trigger_has_found_gone`
