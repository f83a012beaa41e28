# A request that had committed was told to retry

## Who found it

The tester of clients, a model.

## How it showed

`pg_terminate_backend` answered a committed request with 57P01. The tester of open leads saw a CALL get 40001 after it had committed a part. Either retry applied the work twice.

## Cause

A termination was held back only until the commit returned, and not during the waits that follow it. And an error's code took no account of earlier commits of its request.

## Fix

A termination now waits from a commit until its answer, unless the request begins another transaction. Once a CALL, a DO or a Query message has committed a write, `after_commit` turns 40001, 40P01 and 57P01 into 40003.

## Tries and cost

To hold a termination back for the whole request would make a procedure's endless loop unstoppable. 40003 was chosen because clients already know not to retry it blindly.

**One run is unexplained.** `a_session_that_is_told_57p01_has_committed_nothing` once gave no answer in 900 s, on three crowded cores. 236 further runs there held, and so did runs with a pause of the gateways, checkers, journals or storage.
The test would spin for ever if one `pg_terminate_backend` failed or gave false. The 116 runs that watched for that saw none, so it is only a guess.

## Test

`tests/bugs/transactions/a_session_that_is_told_57p01_has_committed_nothing.py`, `tests/bugs/transactions/a_call_that_has_committed_a_part_is_not_told_to_retry.py`. In `crates/sql/session/tests/snapshot_moves.rs`, `a_procedure_frees_its_first_locks_and_invites_no_retry_after_a_commit`.
