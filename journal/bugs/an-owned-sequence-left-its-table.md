# An owned sequence could leave its table's schema

Found by the tester of routines, sequences and text search, a model.

## How it showed

A dump then restored the column with no identity.

## Cause

Neither `SET SCHEMA` nor `OWNED BY` compared the schemas.

## Fix

Both fail as in PostgreSQL. A sequence that has already left may be moved back.

## Cost

None.

## Test

`stored/an_owned_sequence_stays_in_its_tables_schema.py`.
