# A new empty column with a foreign key read its whole table

Found by the tester who worked as a user, a model.

## How it showed

`ADD COLUMN promo int REFERENCES promos` stopped the table's writers for a scan, or lost to them again and again.

## Cause

Every new key was validated.

## Fix

The validation is left out if the old rows have NULL in a column of the key that the statement has added, or in all of them for `MATCH FULL`. That is decided from the catalogs, so it covers partitions and a separate `ADD FOREIGN KEY` in the same statement. It costs nothing.

## Test

`schema/validation_beside_writers::a_foreign_key_on_a_new_empty_column_reads_no_row` and `tests/bugs/schema/a_new_empty_column_with_a_foreign_key_takes_one_commit.py`.
