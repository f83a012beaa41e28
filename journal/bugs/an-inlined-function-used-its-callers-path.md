# An inlined function used its caller's search path

Found by the tester who worked as a user, a model.

## How it showed

An immutable PL/pgSQL function with `SET search_path` found configurations and tables along its caller's path, and stored such values in a generated column. In a table, the functions that it called were read along the path of the table's author.

## Cause

The path was used only to bind the outermost body.

## Fix

The body is bound and computed under the setting itself. See [dependencies from the binding](../dependencies-from-the-binding.md), which has the cost.

## Test

`stored_sql/inlined_plpgsql::an_immutable_function_runs_under_its_own_search_path` and `stored_sql/inlined_plpgsql::what_such_a_function_calls_runs_under_that_path_too`.
