# A retry that set its sequence further on failed

## Who found it

The tester of the fixes of transactions, a model.

## How it showed

`setval(…, max(id))` got 40001 after a conflict, although the retry set the sequence forward. 0.4.0 commits it.

## Cause

[The check of discarded runs](a-discarded-run-set-a-sequence-back.md) took a `setval` to another value for none.

## Fix

A sequence that the last run has really set is where its client wants it, and no longer counts.

## Test

`tests/stories/sequences/sequences.story::a_retry_that_sets_its_sequence_further_on_succeeds`.
