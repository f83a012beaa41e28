# An old orphan stopped a detach

Found by the tester of open leads, a model.

## How it showed

An empty partition could not be detached while a `NOT VALID` foreign key to its table had any old orphan.

## Cause

The loss of a partition validated the whole key again.

## Fix

For such a key the validation looks each value up in the family as it was, and passes over those that had no parent there. The rows of a dropped partition may be unreadable by then, so every value within its bounds counts.

Cost: a second lookup for each value, under such keys only.

## Test

`partitions/constraints_and_triggers::a_detach_does_not_mind_an_old_orphan_under_a_key_that_is_not_valid`, and the story `tests/stories/foreign_keys/old_orphans.story`, which has a mutant.
