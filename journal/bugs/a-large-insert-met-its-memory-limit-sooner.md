# A large insert met its memory limit sooner

## How it showed

With a limit of 64 MB, `INSERT … SELECT … RETURNING` of narrow rows failed with 53200 from about 105,000 rows. Release 0.3 took 121,000.

## Cause

Such a statement is an ordinary write, and had come to need some 80 bytes more for each row. We did not find which fix added them. But it also kept
its list of unique keys, long after it had seen that they were free, while the write set grew to its full size.

## Fix

The list is freed before the rows are written. The same statement now takes 130,000 rows.

## Tests

`tests/bugs/limits/a_large_insert_with_returning_fits_where_it_did.py`.

## Attempts to break it

A second review tried inserts of 40,000 rows with `RETURNING` whose last row repeats a primary or a unique key, one with `ON CONFLICT`, and five races of two gateways' inserts that share one unique value. Each duplicate was refused or passed over.

## Cost

None.
