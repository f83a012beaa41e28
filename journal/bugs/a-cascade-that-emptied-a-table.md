# DROP … CASCADE emptied a table

## How it showed

`DROP FUNCTION … CASCADE` removed every row of a table whose primary key was a generated column that called the function.

## Cause

A table that loses its key gets new storage. Only `ALTER TABLE` knew to copy the rows there.

## Fix

`ddl/storage.rs` looks at every table when any statement publishes its catalog. One that has lost its key is rewritten. Any other new storage without a rewrite or a `TRUNCATE` is an internal error.

## Tests

`tests/stories/stored_sql/stored_sql.story`, and in `tests/bugs/stored`:

- `stored_sql/called_functions::dropping_a_function_keeps_the_rows_of_a_table_keyed_by_it`

## Attempts to break it

A second engineer, who did not write the fix, tried the drop of a type and of a schema, a composite key, a temporary table, a table with children, a
drop in `DO`, and one after a rollback to a savepoint. All behaved as on PostgreSQL 15.

## Cost

Such a drop reads the table, and fails with 40001 if the table is written meanwhile.
