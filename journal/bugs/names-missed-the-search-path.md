# Three kinds of name did not follow the search path

## How it showed

A schema with a name of more than 63 bytes was not found by a path given as a string. A function that the path put before `pg_catalog` lost
to the built-in. `SET CONSTRAINTS` deferred the keys of that name in every schema.

## Cause

Each had a lookup of its own.

## Fix

Names in strings are cut short as the lexer cuts them. A routine ahead of `pg_catalog` hides the built-in with its signature. `SET
CONSTRAINTS` takes the schema that it names, or the first of the path that has the constraint.

## Tests

`queries/name_resolution::a_long_name_in_a_search_path_finds_its_schema`, `queries/name_resolution::a_search_path_can_put_pg_catalog_last` and
`constraints/deferred_constraints::set_constraints_defers_only_the_schema_that_it_names` in `tests/stories`.

## Attempts to break it

A second engineer, who did not write the fix, tried views, checks, indexes and generated columns while a user's function hides the built-in, and `SET
CONSTRAINTS` with a wrong or missing schema. All behaved as on PostgreSQL 15. Long names were not tried.

## Cost

None.
