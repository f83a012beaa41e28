# A former serial's sequence passed for the identity's

Found by the tester of routines, sequences and text search, a model.

## How it showed

After a `serial` column had become an identity, a dump restored a table that gave its old ids again. `RESTART`, `DROP IDENTITY` and `LIKE` also acted on the old sequence.

## Cause

Five places took every sequence that an identity column owns for its own.

## Fix

They all ask `Column::has_identity_from`.

The first form of that fix broke `ALTER COLUMN id TYPE bigint`, as its tester found before it was merged. A change of type made a draft of the default, so no sequence was found, and none was widened. The default now stays, and a missing sequence is an error (`sequences/sequences::a_widened_identity_column_widens_its_sequence`).

## Cost

None.

## Test

`stored/a_serial_column_that_becomes_an_identity_keeps_its_sequences_apart.py`.
