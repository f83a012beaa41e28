# A duplicate did not wait for a row whose key was changing

## How it showed

Under PostgreSQL's READ COMMITTED, an insert got 23505 at once, though a rival had changed the other row's primary key and went on to delete it.

## Cause

The rival rewrote the row's entry in the unique index without locking it, since the entry kept its key.

## Fix

It locks the entry.

## Tests

`a_duplicate_waits_for_a_row_whose_key_is_changing` in `crates/sql/session/tests/lock_holders.rs`, and its reproduction in `tests/bugs/locks`.

## Attempts to break it

A second review tried a partial index on an expression, both forms of `ON CONFLICT`, an `UPDATE` to the rival's key, and a move that is rolled back, whole or to a savepoint. All went as in PostgreSQL.

## Cost

A lock for each unique index when a primary key changes.
