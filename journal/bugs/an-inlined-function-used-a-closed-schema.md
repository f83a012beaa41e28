# An inlined function found names in a schema that its caller may not use

Found by the tester of privileges, a model.

## How it showed

With `SET search_path = internal, public`, a role without `USAGE` on `internal` got that schema's enum, tables and configurations. The function also passed over temporary objects.

## Cause

Inlining had its own reading of the path.

## Fix

In a query it takes the path that a call would have. A table's expression is the same for all roles, so there the writer needs `USAGE` on the schemas in which names were found, as it did for functions already.

## Test

`stored_sql/inlined_plpgsql::an_immutable_function_passes_over_a_schema_that_its_caller_may_not_use` and `stored_sql/inlined_plpgsql::such_a_function_finds_temporary_objects_first`.
