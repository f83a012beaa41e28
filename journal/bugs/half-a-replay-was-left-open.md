# A replay that was given up left half a transaction open

## How it showed

After a conflict in a pipeline, `ROLLBACK TO` went back to an earlier savepoint of the same name, and `COMMIT` succeeded without writes
that had been reported done. A `COMMIT` that failed in a pipeline left its session in an aborted block.

## Cause

A replay stopped at the first answer that differed, and left the session wherever it had got to.

## Fix

`session/replay.rs` rolls the unfinished replay back whole. The session is then idle if the client's own transaction had ended, and
otherwise in a failed block with no savepoints.

## Tests

In `crates/sql/session/tests/outcomes.rs`: `a_replay_that_is_given_up_leaves_nothing_to_commit`, `a_commit_that_fails_in_a_pipeline_ends_its_block`.
In `tests/bugs/outcomes`: `a_replay_that_is_given_up_leaves_no_half_transaction`, `a_commit_that_fails_in_a_pipeline_ends_its_transaction`.

## Attempts to break it

A second engineer, who did not write the fix, read every way out of a replay, and ran `scripts/fuzz-outcomes` (130,000 steps with savepoints, cancels and timeouts). It found nothing.

## Cost

After such a conflict the client cannot roll back to a savepoint, and must retry the whole transaction.
