# A parent that moved to another partition obeyed `ON DELETE`

Found by the testers of public reports and of constraints, each, a model.

## How it showed

A change of key that moved a row was stopped by `ON DELETE RESTRICT`, and let through by `ON UPDATE RESTRICT` if the key was deferred.

## Cause

A move is written as a deletion and an insertion, and foreign keys saw only the deletion.

## Fix

The statement notes the new key of each such row, and `moves_of_parents` shows the deletion as an update. A key that names the partition itself still sees a deletion, as in PostgreSQL.

## Test

`partitions/constraints_and_triggers::a_move_between_partitions_obeys_on_update_restrict`, and the story `tests/stories/foreign_keys/moved_parents.story`, which has a mutant.
