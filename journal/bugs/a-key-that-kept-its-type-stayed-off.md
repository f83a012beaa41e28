# A key whose column kept its type stayed off

Found by the tester of the fixes of foreign keys, a model.

## How it showed

After `DISABLE TRIGGER ALL`, `ALTER COLUMN … TYPE` to a key column's own type left the key off, and a `DELETE` left orphans (S2). PostgreSQL makes the key anew.

## Cause

The statement changed nothing in the catalog, and so ended before the step that turns remade keys on. The reproduction had blamed `review_foreign_keys`, which was right all along.

## Fix

That shortcut is not taken if a key was remade while some table has its keys off. It costs nothing otherwise.

## Test

`foreign_keys/turned_off::a_key_whose_column_is_given_its_own_type_is_turned_on_again`.
