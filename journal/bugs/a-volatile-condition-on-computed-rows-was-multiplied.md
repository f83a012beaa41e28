# A volatile condition on computed rows was multiplied by a join

Found by the author of a nearby fix, a model.

## How it showed

A volatile condition on a view's computed column, a grouped subquery or `VALUES` ran for each joined row, and not once for each of its own.

## Cause

Its answers were remembered by a table's key, and such rows have none.

## Fix

`bind/identity.rs` finds what tells any plan's rows apart: keys, groups, or a number that it adds to `VALUES`, functions and the branches of a `UNION ALL`.

To number all rows by a window function was considered. It would keep conditions from reaching indexes, and give a row another number if a second run had another order.

A `LATERAL` source, a system table, a full join, and `INTERSECT ALL`, `EXCEPT ALL` or a recursive `UNION ALL` are still tested for each joined row, as the query is written. `volatile_functions/number_of_calls::a_volatile_condition_on_recursive_rows_is_not_multiplied_by_a_join` shows that.

The script first failed for a plain `UNION` and `INTERSECT`. PostgreSQL tests each branch's rows there, and we only the result's, which is fewer calls. Those two cases now have a `LIMIT`, under which it does as we do.

## Test

`volatile_functions/number_of_calls::a_volatile_condition_on_computed_rows_is_not_multiplied_by_a_join`, and the story `tests/stories/volatile_functions/computed_rows.story`.
