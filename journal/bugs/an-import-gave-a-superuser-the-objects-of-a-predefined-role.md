# An import gave a superuser the objects of a predefined role

## How it showed

Found by a model that read the code. A view or a definer's function of `pg_read_all_settings` belonged to the user of `--to`, and read every table.

## Cause

The target lacks most predefined roles, so the change of owner was refused or meant the first superuser.

## Fix

Such objects go to a new role without members, and the report says so. An owner that cannot be set now stops the import, even with `--skip-unsupported`.

## Tests

- `tests/bugs/import/an_import_gives_no_superuser_the_objects_of_a_predefined_role.py`
- `an_import_fails_closed` in the cluster's tests, with its mutants
