# A volatile condition on recursive rows was multiplied by a join

Found by the author of a nearby fix, a model.

## How it showed

A volatile condition on a recursive `UNION ALL`, an `EXCEPT ALL`, a system table or a subquery with a full join ran for each joined row.

## Cause

[`identity_of`](a-volatile-condition-on-computed-rows-was-multiplied.md) knew nothing that tells such rows apart, and gave up.

## Fix

It can no longer give up. Any operator that it does not know has its rows counted by `row_number()`, which streams.

That had been rejected for all rows, since it keeps conditions from indexes. Of these operators only a full join took any condition in, which is the cost. If a second run gives the rows in another order, a call may be repeated. No answer goes to the wrong row, since it is also remembered by the values that it read.

## Test

`volatile_functions/number_of_calls::a_volatile_condition_on_recursive_rows_is_not_multiplied_by_a_join`, and the story `tests/stories/volatile_functions/computed_rows.story`.
