# The check of a schema passed over policies and materialized views

## How it showed

Found by the tester of connectors, a model. An import carried a policy that failed every query with 0A000.

## Cause

The binder checked both, and then returned no expression to try.

## Fix

It returns a policy's tests, and a materialized view is tried as a view is. The importer leaves either out, and replaces a restrictive policy by one that allows nothing.

A refusal that depends on the data was still not found in a routine. [That came later](an-imports-check-passed-over-a-pattern-in-the-data.md).

## Tests

- `tests/bugs/import/the_imports_check_names_a_policy_or_a_materialized_view_that_would_fail.py`
