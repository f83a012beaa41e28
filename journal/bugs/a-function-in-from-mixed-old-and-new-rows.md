# A function in FROM mixed old and new rows

## Who found it

The tester of the fixes of waiting joins, a model.

## How it showed

After a wait for a transfer, a function got one account's old balance and a view's new sum: 230 of 200.

## Cause

Only the values above the last join were computed again from the rows as they were found.

## Fix

The change that caused it was [undone](../the-fix-of-waiting-joins-that-was-undone.md).

## Test

`tests/stories/waits/routines_and_triggers.story::a_function_in_from_gets_no_mixture_of_old_and_new_rows`.
