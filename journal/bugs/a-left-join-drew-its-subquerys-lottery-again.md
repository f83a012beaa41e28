# A left join repeated its subquery's volatile filter

Found by the tester of a user's work, a model.

## How it showed

With `LEFT JOIN (SELECT id FROM fans WHERE random() < 0.5)`, most fans both won and lost.

## Cause

`attach` took the right side's filter into the join's condition.

## Fix

A volatile filter stays with its side, which is then read once unless it is lateral.

## Tests

`tests/stories/volatile_functions/number_of_calls.story::a_subquerys_random_draw_is_not_made_again_by_a_left_join` and `tests/stories/volatile_functions/volatile_joins.story`.
