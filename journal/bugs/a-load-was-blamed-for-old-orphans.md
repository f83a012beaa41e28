# A large load was blamed for old orphans

Found by a developer, a model, while looking for the same mistake elsewhere.

## How it showed

Once a valid key had an orphan, every staged load into its table failed with 23503.

## Cause

The load copies the old rows, and then checked all rows of the new storage.

## Fix

It notes the orphans among the rows that it copies, and spares those rows. That reads the parents of the copied rows once more.
To spare whatever the old storage has would be cheaper, but wrong if the transaction had deleted a row and its parent, and then loaded the row again.

## Test

`foreign_keys/turned_off::a_load_is_not_blamed_for_old_orphans`.
