# A former serial's sequence passed for the identity's

Found by the tester of routines, sequences and text search, a model.

## How it showed

After a `serial` column had become an identity, a dump restored a table that gave its old ids again. `RESTART`, `DROP IDENTITY` and `LIKE` also acted on the old sequence.

## Cause

Five places took every sequence that an identity column owns for its own.

## Fix

They all ask `Column::has_identity_from`.

## Cost

None.

## Test

`stored/a_serial_column_that_becomes_an_identity_keeps_its_sequences_apart.py`.
