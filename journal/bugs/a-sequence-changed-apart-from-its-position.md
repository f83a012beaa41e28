# A sequence was changed apart from its position

## How it showed

During and after `ALTER SEQUENCE … RESTART`, the old and the new sequence counted side by side. A change that was rolled back could leave the
sequence wound back. Both gave numbers twice.

## Cause

Only a restart made a new incarnation, so other changes drew from the shared position by an uncommitted definition. And nothing ever closed
the old incarnation.

## Fix

Every change of how a sequence counts makes a new incarnation, and closes the old one at once (`execute/sequence/succession.rs`). Whoever
finds it closed waits for the change, and then draws from the new one or opens the old one again. The reopening and the change write the
same key, so a lost lock cannot let both happen. A transaction whose sequence has been dropped gets 40001, since another may have its name.

## Tests

In `crates/sql/session/tests/sequences.rs`: `an_older_transaction_draws_from_the_restarted_sequence`, `nextval_waits_for_a_change_of_its_sequence`, `a_wait_for_a_change_of_a_sequence_can_end_in_a_deadlock`, `a_change_that_has_lost_its_lock_does_not_commit_behind_a_later_number`, `a_rollback_undoes_all_that_was_done_to_an_altered_sequence`, `an_older_transaction_does_not_draw_from_a_sequence_that_was_made_anew`, `a_sequence_goes_on_through_several_changes_in_one_transaction`.
In `tests/bugs/outcomes`: `a_restarted_sequence_gives_no_number_twice`, `nextval_waits_for_a_restart_of_its_sequence`, `a_change_of_a_sequence_that_is_rolled_back_repeats_no_number`, `a_rollback_undoes_the_reset_of_an_altered_sequence`.

## Attempts to break it

A second engineer, who did not write the fix, dropped and made again a sequence while an open transaction's gateway held a block, ran `scripts/fuzz-outcomes`, and read the
closing and reopening against the new rules of locks. Nothing came of it, apart from a `setval` that was repeated: see `a-second-run-saw-the-first.md`.

## Cost

`nextval` waits for an open change of its sequence, as in PostgreSQL. A change costs one more commit for each sequence, and recalls blocks as
`setval` does. `TRUNCATE … RESTART IDENTITY` is such a change.
