# An import took pg_database_owner for a superuser

## How it showed

Found by the testers of rights and of outside assumptions, both models. Views and triggers of an ordinary role ran as the target's superuser.

## Cause

`roles::superusers` always counted `pg_database_owner`, so its objects stayed with the user of `--to`.

## Fix

The role that owns the source's database takes its place, as an owner and as a grantee. To refuse the change of owner was rejected: with `--skip-unsupported` the superuser would keep the object.

## Tests

- `tests/bugs/import/an_import_gives_no_superuser_the_objects_of_pg_database_owner.py`
- `tests/bugs/import/an_imported_partition_of_the_databases_owner_fires_no_trigger_as_a_superuser.py`

## Cost

The import always creates the database's owner. A view of `pg_database_owner` then has that role's own rights too.
