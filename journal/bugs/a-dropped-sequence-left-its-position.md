# A dropped sequence left its position behind

## How it showed

Each sequence that was dropped, altered or restarted left a row in storage for ever. So did the serial column of each temporary table.

## Cause

Nothing deleted the row that holds a sequence's position.

## Fix

The commit that ends an incarnation of a sequence lists its position, and that is deleted in the background with the storage of dropped tables. The commit could not
delete it itself without conflicting with its own `nextval`. A missing position looks like one that has never been used. So whoever finds none asks the newest catalog
whether the incarnation has ended, and an older transaction does not count from the start again.

The rows of roles, databases, rights and sequences that are rolled back [came later](dropped-roles-and-rights-left-rows.md).

## Tests

- tests/bugs/schema/what_is_dropped_leaves_no_rows_behind.py
- `an_older_transaction_does_not_start_again_once_a_position_is_deleted`, in crates/sql/session/tests/sequences.rs

## Attempts to break it

A second review rolled a drop and an `ALTER SEQUENCE` back to a savepoint, and dropped a table after its sequence had been widened, renamed and disowned. Each sequence counted on as in PostgreSQL.

## Cost

One more commit in the background for each such sequence. The list of retired storage has a second kind of row.
