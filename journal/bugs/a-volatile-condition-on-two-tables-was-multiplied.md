# A volatile condition on two tables was multiplied by a third

Found by the author of a nearby fix, a model.

## How it showed

`wallets w JOIN orders o ON o.fan = w.id AND charge(w.id, o.total) JOIN tickets …` charged once for each ticket. PostgreSQL charges once for each order, as the query is written. The same held in `WHERE`.

## Cause

The optimizer tests every volatile conjunct above all the inner joins. Answers were remembered only for one that reads a single relation.

## Fix

`once_for_each_pairing` remembers them by the rows of all the inputs that the conjunct reads, if the joins have another input.

To test it right above its own join was considered. That would call it for pairs which a condition on the third table spares in PostgreSQL.

Cost: memory for an answer to each pair that is tested. A condition in `WHERE` that reads the nullable side of an outer join is still tested for each joined row, as it is written.

## Test

The script `tests/stories/volatile_functions/computed_rows.story`.
