# An import lost a grant that listed MAINTAIN

## How it showed

Found by the tester of connectors, a model. A role from PostgreSQL 17 or later lost all its privileges on a table.

## Cause

The target rejected the whole grant for `MAINTAIN`.

## Fix

That privilege is taken out of a list of several.

## Tests

- `tests/bugs/import/a_grant_of_postgresql_18_with_maintain_is_imported.py`

## Cost

None.
