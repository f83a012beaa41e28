# An imported role bypassed the policies of other databases

## How it showed

Found by the testers of rights and of connectors, both models. An imported role read and wrote hidden rows of the cluster's other databases.

## Cause

The importer carried `BYPASSRLS`, which holds in the whole cluster.

## Fix

It is left out and named in the report, as `CREATEDB` is.

## Tests

- `tests/bugs/import/an_import_opens_no_hidden_row_of_another_database.py`
- `tests/bugs/import/an_imported_role_bypasses_no_policy_of_another_database.py`

## Cost

Policies bind such a role, its views and its materialized views, unless the operator gives it the attribute.
