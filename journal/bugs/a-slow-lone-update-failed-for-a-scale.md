# A slow lone update failed for a scale

## Who found it

The tester of open leads, a model.

## How it showed

A single `UPDATE` of 12 s, with no rival, got "snapshot too old" because `scale` had changed the checkers meanwhile.

## Cause

The gateway retried such an error only within 5 s of the transaction's start. That was its way of telling a new checker from one that had forgotten, and would forget again.

## Fix

It also retries, at any age, if the checkers' generation has changed since the transaction began.

## Tries and cost

To retry every such error once was considered. A statement that is too slow for its checkers' memory would then take twice as long to fail.

Each transaction notes the generation as it begins.

## Test

`tests/bugs/locks/a_slow_lone_update_outlasts_a_scale.py`, and `a_slow_lone_serializable_transaction_outlasts_a_scale.py` beside it.
