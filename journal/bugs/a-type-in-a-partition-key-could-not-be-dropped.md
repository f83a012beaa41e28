# A type in a partition key could not be dropped

## How it showed

`DROP SCHEMA … CASCADE` failed if the schema had an enum by which a table was partitioned. So did `DROP TYPE … CASCADE`.

## Cause

A type takes its columns with it, one by one, but a column of a partition key cannot be dropped by itself.

## Fix

As in PostgreSQL, the partitioned table as a whole depends on the type. It is dropped first under `CASCADE`, and otherwise the statement fails with 2BP01.

## Test

"An upsert beside another write, and the type of a key", in the session's script `tests/stories/partitions/partitions.story`.
