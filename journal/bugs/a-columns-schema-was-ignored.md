# The schema in a column's name was ignored

## How it showed

`DELETE FROM live.orders WHERE EXISTS (SELECT FROM archive.orders WHERE archive.orders.id = live.orders.id)` removed every row.

## Cause

The binder took the innermost relation with the bare name.

## Fix

A relation without an alias knows its schema, and a name with a schema matches only that, for columns, `*` and whole rows. Two tables of one
name may now stand in one FROM, where the bare name is ambiguous.

## Tests

`tests/stories/queries/qualified_names.story`. `tests/stories/queries/name_resolution.story::a_column_named_with_its_schema_is_of_that_schemas_table`.

## Attempts to break it

A second engineer, who did not write the fix, tried two tables of one name in joins, subqueries, views, upserts, grouping and `RETURNING`,
beside aliases, WITH queries and variables. No answer was wrong. A `MERGE` of the two, and a check that gives its own table a wrong schema,
are run although PostgreSQL rejects them.

`expressions/rejected_statements::names_that_postgresql_rejects_are_rejected` shows both.

## Cost

None.
