# A change of schema was run again for ever

## How it showed

A session's first `CREATE TEMP TABLE` spun, in a routine that had run for a second or in a transaction whose snapshot could not move.

## Cause

A statement is run again whenever it has taken a new lock on a name. Names within a new schema have its oid, which is another in each run.

## Fix

Nothing within an object that the transaction has made is locked. And a statement is run again at most three times without getting a newer schema.

## Tests

- `a_temporary_table_is_made_and_indexed_like_any_other`, in crates/sql/session/tests/migrations.rs
- tests/bugs/schema/the_first_temporary_table_of_a_session_is_made_in_finite_time.py

## Attempts to break it

A second review made temporary tables, indexes, schemas and types in a routine that had run for a second, and in six old transactions at once at two gateways. All ended, and committed.

## Cost

None.
