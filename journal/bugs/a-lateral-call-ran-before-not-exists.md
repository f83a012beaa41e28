# A lateral call ran for rows that NOT EXISTS rejects

Found by the tester of a user's work, a model.

## How it showed

`FROM orders o, LATERAL refund(o.id) WHERE NOT EXISTS (…)` reported one refund, and made 50.

## Cause

The anti-join was put above all of FROM.

## Fix

A semi-join or an anti-join goes below each volatile input that it does not read.

## Tests

`tests/stories/volatile_functions/number_of_calls.story::a_lateral_call_is_not_made_for_rows_that_not_exists_rejects` and `tests/stories/volatile_functions/volatile_joins.story`.
