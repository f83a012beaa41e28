# A volatile condition on returned or unnested rows was multiplied by a join

Found by a tester of the fixes, a model.

## How it showed

A volatile condition on the rows of a `RETURNING`, of `unnest` in a select list, or of a partitioned table without a key ran for each joined row.

## Cause

`identity_of` did not know writes. It took a partition's hidden key for ambiguous, although the family's key begins with the partition's oid. And `unnest` is a lateral join, for which the search gave up.

## Fix

Returned rows are [counted](a-volatile-condition-on-recursive-rows-was-multiplied.md), and a family's key is used as it is. A lateral source counts together with the smallest join that has all that it reads. If that is the whole join, the condition is still tested for each of its rows, as it is written.

## Test

`volatile_functions/number_of_calls::a_volatile_condition_on_returned_or_unnested_rows_is_not_multiplied_by_a_join`, and the story `tests/stories/volatile_functions/computed_rows.story`.
