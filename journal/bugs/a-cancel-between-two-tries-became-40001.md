# A cancel between two tries became 40001

## How it showed

A few in 15,000 pipelines that passed their `statement_timeout` were told to retry. The tester of clients, a model, found it in 0.5.0.

## Cause

The pause before a retry turned a stop into "no more tries", and each of its four callers then reported the conflict.

## Fix

The pause returns the stop, so no caller can drop it unawares.

## Tests

`a_transaction_that_is_cancelled_between_two_tries_is_not_told_to_retry` in `crates/sql/session/tests/timeouts.rs` cancels at every tenth of a millisecond of simulated time. `tests/bugs/locks/a_pipeline_that_is_cancelled_is_not_told_to_retry.py` depends on luck.

## Cost

None.
