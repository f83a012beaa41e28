# An import dropped a full replica identity

## How it showed

Found by the tester of connectors, a model. Under a publication with a filter, each update failed with 42P10.

## Cause

The statement was taken to change no answer.

## Fix

The switch sets it from the source's catalog. It stays out of the compared dump, since the import's own event trigger sets it too. An index becomes `FULL`, and `NOTHING` the default, and both are named.

## Tests

- `tests/bugs/import/an_imported_table_keeps_its_full_replica_identity.py`
