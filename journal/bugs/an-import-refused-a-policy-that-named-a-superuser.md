# An import refused a policy that named a superuser

## How it showed

Found by the tester of connectors, a model. With `--skip-unsupported`, the policy's other roles saw no rows.

## Cause

Superusers were replaced in owners and grants only.

## Fix

They and `pg_database_owner` are replaced in policies too.

## Tests

- `tests/bugs/import/a_policy_that_names_the_sources_superuser_is_imported.py`
