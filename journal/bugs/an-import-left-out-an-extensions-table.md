# An import left out an extension's table

## How it showed

Found by the tester of outside assumptions, a model. A table that belonged to an extension was missing from the target, and the import said that it was finished.

## Cause

`pg_dump` writes nothing for such a table. The importer took every missing table for one whose refusal it had reported.

## Fix

`schema::omissions` compares the source's relations with the target's. It names each missing one that no refused statement creates, so the import needs `--skip-unsupported`.

## Tests

- `tests/bugs/import/an_import_names_a_table_that_pg_dump_leaves_out.py`

## Cost

One query for each table, at the check.
