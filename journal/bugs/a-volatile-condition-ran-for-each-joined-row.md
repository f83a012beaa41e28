# A volatile condition on one table ran for each joined row

Found by the tester of a user's work, a model.

## How it showed

`wallets w JOIN tickets t … WHERE w.id = 5 AND charge(w.id)` charged the wallet four times.

## Cause

Every volatile conjunct was tested above the whole join.

## Fix

It is still tested there, but the verdict is kept by the row's key, for one run of the query (`once_for_each_row`).
Pushing it into the scan was rejected: where the other table narrows the join, that would charge every wallet.

## Tests

`tests/stories/volatile_functions/number_of_calls.story::a_volatile_condition_on_one_table_is_not_run_for_each_joined_row` and `tests/stories/volatile_functions/volatile_joins.story`.

## Cost

Such a join keeps a key for each row that it has tested. A condition on a view, a subquery, an outer join's nullable side or a partitioned table without a primary key is still tested for each joined row.
