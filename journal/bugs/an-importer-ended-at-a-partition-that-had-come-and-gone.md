# An importer ended at a partition that had come and gone

## How it showed

Found by the fixer of the import, a model, with the random comparison at seeds 14, 15 and 18. The importer ended with 23514, or because `pg_dump` found no table.

## Cause

A table was set aside only if its fingerprint had changed, and that was as before once the partition had gone.

## Fix

A row that finds no partition always sets its table aside. If a partition changes while it is dumped, the importer starts again.

The test's first run could not tell, since `LOCK TABLE` needs PostgreSQL's READ COMMITTED.

## Tests

- `tests/bugs/import/an_importer_outlasts_a_partition_that_has_come_and_gone.py`
