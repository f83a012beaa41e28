# An importer ran a stranger's default

## How it showed

Found by the tester of connectors, a model. An ordinary role dropped a column in the source. The importer then computed its default in the target as the superuser, and so copied a closed table's value.

## Cause

`COPY` named only the source's columns.

## Fix

`target/columns.rs` writes every `COPY`, for the first copy too. A column that the rows lack gets NULL, unless its default is a constant, the time or a random UUID. Rows that move between partitions go by the target's columns.

NULL for every such column was rejected: an operator who adds a `NOT NULL` column to the target first would stop the importer.

## Tests

- `tests/bugs/import/an_import_runs_no_strangers_default_as_its_user.py`
- `an_import_fails_closed` in the cluster's tests, with its mutants

## Cost

One query of the catalog for each piece, and for each table in each commit. Before, only deletes needed it.
