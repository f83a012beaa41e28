# An online build could not see temporary objects

## How it showed

`CREATE INDEX` failed on a temporary table with a serial column.

## Cause

Its batches and its last commit used the shared catalog, in which no name reaches the temporary schema.

## Fix

They use the session's view of it.

## Tests

- `a_temporary_table_is_made_and_indexed_like_any_other`, in crates/sql/session/tests/migrations.rs
- tests/stories/indexes/expressions_and_rebuilds.story::a_temporary_table_with_a_serial_column_can_be_indexed

## Attempts to break it

A second engineer, who did not write the fix, tried a temporary sequence and function behind indexes, checks, keys, rewrites and `REINDEX`. All
behaved as on PostgreSQL 15.

## Cost

None.
