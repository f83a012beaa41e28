# A discarded run set a sequence back in silence

## Who found it

The tester of clients, a model.

## How it showed

Two calls succeeded, and `nextval` repeated numbers.

## Cause

The first run called `setval`, and the second took another branch.

## Fix

If a second run has not come to such a `setval` by its request's last statement or its commit, it fails with 40001.

## Tries and cost

The sequence stays set back, as after any failed transaction. To set it forward again was not tried.

## Test

`tests/bugs/transactions/a_run_that_is_discarded_unseen_sets_no_sequence_back.py`.
