# A type hid a table

## How it showed

An enum or a domain hid a table of the same name in a later schema of the search path. A sequence or an index likewise hid a type.

## Cause

A lookup stopped at the first object of any kind that had the name.

## Fix

Each lookup says whether it is among relations or among types.

## Tests

- tests/stories/stored_sql/changed_columns_and_types.story::a_type_hides_no_table_that_is_later_on_the_search_path
- tests/stories/stored_sql/stored_changes.story

## Attempts to break it

A second review gave a type and a relation the same name in two schemas, in both orders. A view, casts to `regclass` and `regtype`, `GRANT`, `ALTER`, `TRUNCATE`, `LIKE` and a dump agreed with PostgreSQL.

## Cost

None.
