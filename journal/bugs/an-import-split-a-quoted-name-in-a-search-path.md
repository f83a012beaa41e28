# An import split a quoted name in a search path

## How it showed

Found by the tester of open leads, a model. A role read another table if a schema in its path had a comma or a quote in its name.

## Cause

The setting was split at every comma.

## Fix

`schemas_of` splits only outside quotes, and undoes doubled quotes.

## Tests

- `tests/bugs/import/an_imported_role_keeps_a_search_path_with_quoted_names.py`

## Cost

None.
