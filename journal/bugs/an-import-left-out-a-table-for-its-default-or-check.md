# An import left out a table for its default or check

## How it showed

Found by the tester of connectors, a model. With `--skip-unsupported`, `DEFAULT current_time` cost a table all its rows.

## Cause

A refused `CREATE TABLE` was dropped whole.

## Fix

`schema/parts.rs` tries the statement with each default and check alone, and cuts the refused ones from its text. The same goes for a domain. A refused partition of a carried table now fails the check.

`an_import_runs_no_strangers_code_as_its_user.py` then failed, since it expected such tables to be missing. It now expects them, and that none has a check or an index.

## Tests

- `tests/bugs/import/a_table_is_imported_without_its_refused_default_or_check.py`
