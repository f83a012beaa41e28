# A `name` that was no column had the database's collation

Found by the tester of SQL, a model, as a lead. A developer, also a model, reproduced it.

## How it showed

With an ICU locale, `word < 'B'::name` and `… < current_schema` gave other rows than PostgreSQL's.

## Cause

Only columns of that type had the collation C.

## Fix

So has any `name` that is not made of text. Beside a column with another collation it gives way, where PostgreSQL fails, since such queries have worked. What was stored before version 9 keeps its meaning.

It took three more tries to keep that collation through the folding of constants and the removal of casts. The fix's tester found the same gap (`expressions/values_and_casts::a_constant_name_keeps_its_collation_through_a_cast`).

## Cost

None.

## Test

`expressions/values_and_casts::a_name_orders_by_its_bytes_in_any_database`, and a mutant.
