# A sequence's new limits left out its position

## Who found it

The tester of clients, a model.

## How it showed

After ALTER SEQUENCE, numbers repeated or every `nextval` failed.

## Cause

Only START and RESTART were compared with the limits.

## Fix

`hand_over` compares the position too, and fails with 22023.

## Tries and cost

The first try counted the unused numbers of the thread's own block, and failed `a_rollback_undoes_all_that_was_done_to_an_altered_sequence`. Those of other threads' blocks still count.

## Test

`tests/stories/sequences/sequences.story::a_sequences_new_limits_must_hold_its_position`.
