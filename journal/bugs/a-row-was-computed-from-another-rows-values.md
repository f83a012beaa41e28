# A row was computed from another row's values

## Who found it

The tester of the fixes of waiting joins, a model.

## How it showed

After a wait, a join of over 32 rows computed an unchanged row with another row's balance, and stored 31 for 430.

## Cause

By reading, a batched lookup restored only the slots that were still needed, while the new second test of pairs wrote to others.

## Fix

The change that caused it was [undone](../the-fix-of-waiting-joins-that-was-undone.md).

## Test

`tests/stories/waits/joins_and_subqueries.story::a_left_join_that_waited_computes_no_row_from_another_rows_values`.
