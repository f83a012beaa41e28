# A subquery that noted its transaction kept an old value

## Who found it

The tester of the fixes of waiting joins, a model.

## How it showed

A `LATERAL` value that read the locked row and called `txid_current()` kept the old row's value after a wait.

## Cause

That function is stable in PostgreSQL and volatile here, and volatile values were not computed again.

## Fix

The change that caused it was [undone](../the-fix-of-waiting-joins-that-was-undone.md).

## Test

`tests/stories/waits/joins_and_subqueries.story::a_lateral_subquery_that_notes_its_transaction_computes_from_the_locked_row`.
