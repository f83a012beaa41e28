# A field of a whole row was not its column

## How it showed

In `SELECT (z).b FROM t z (b, a)` the field was the table's `b`, and not the column with that alias. A view of it was refused, or its dump did not restore.
`SELECT (t).a FROM t GROUP BY (t).a` failed with 42803.

## Cause

The whole row was bound first, with the table's names, and counted as shown. Only stored SQL took the field for a column.

## Fix

Every query does, as in PostgreSQL. The table's own name for the column still works, unless an alias has taken it.

## Tests

- tests/stories/stored_sql/changed_columns_and_types.story::a_field_of_a_whole_row_goes_by_its_alias
- tests/stories/queries/grouping.story::a_query_may_group_by_a_field_of_a_whole_row
- tests/stories/stored_sql/own_stored_sql.story

## Attempts to break it

A second review compared 33 statements with PostgreSQL: aliases, outer joins, grouping sets, subqueries, `excluded`, variables, views and checks. None gave another value.
A field whose name is ambiguous, or is hidden by an alias, was still taken where PostgreSQL rejects it.
[Fixed since](doubtful-names-and-locks-were-misjudged.md).

## Cost

`SELECT (t).a FROM t GROUP BY t` now fails with 42803, as in PostgreSQL.
