# A table's whole row lacked its type

## How it showed

On 4f9b8974, an index on `(coalesce(t, t)::t).id` was rejected with 42P17. `coalesce(t, ROW(…)::t)` was rejected with 42804 in a check, an index or a trigger's condition. PostgreSQL accepts both.

## Cause

In a table's own expression the whole row is a `record`. A cast of a record is not immutable, and a record has no common type with a table's row.

## Fix

An expression that can only give the table's whole rows takes the table's type with no conversion (`are_own_rows`), when it is cast to that or stands beside a value of it.

## Tests

`tests/stories/indexes/expressions_and_rebuilds.story::a_tables_whole_row_has_its_type_in_an_index_and_beside_another_row`

## Attempts to break it

We compared 14 such expressions with PostgreSQL in checks, conditions and indexes, after seven changes of the table. No write went otherwise, but where PostgreSQL's own expression breaks with a column's new type.
Such an index was also built concurrently and restored from a backup, and its dump restored in PostgreSQL.

A second review compared 20 more, each as a check, an index and an index's condition. Nothing that 4f9b8974 accepted has changed. Three differences from PostgreSQL are left: an index on `t = ANY (ARRAY[t, ROW(…)::t])`
is rejected with 42P17, a check on `coalesce(t, ROW(…))::t` is accepted, and `nullif(t, ROW(1, 'a'))` does not fail with 42804 when it comes to compare the untyped string.
`tests/bugs/queries/the_rarest_whole_rows_and_reals_are_judged_as_in_postgresql.py` shows them, and is expected to fail.

## Cost

None.
