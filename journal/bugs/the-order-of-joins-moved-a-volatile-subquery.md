# The order of joins decided how often a lateral subquery ran

Found by the tester of a user's work, a model.

## How it showed

A debit and its credit got different ids from `LATERAL (SELECT gen_random_uuid() …)`.

## Cause

The subquery could be placed anywhere after the table that it names.

## Fix

It waits for every input that is written before it. A later one goes ahead only if a unique key ensures that this adds no rows.

## Tests

`tests/stories/volatile_functions/number_of_calls.story::reordering_a_join_does_not_move_a_volatile_lateral_subquery` and `tests/stories/volatile_functions/volatile_joins.story`.
