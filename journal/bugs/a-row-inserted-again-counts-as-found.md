# A row that was inserted again counted as found

## How it showed

Under PostgreSQL's READ COMMITTED, a `DELETE` that had waited removed a row that its rival had deleted and inserted again with the same key.

## Cause

The statement knew the rows that it had found only by their keys.

## Fix

A checker remembers when a key was last deleted, and the statement asks before it takes its rows again. A transaction that inserts where it has deleted also deletes the key beside the row, so that this shows.

## Tests

`a_statement_that_has_waited_keeps_to_the_rows_that_it_found` and `a_row_that_is_deleted_and_inserted_by_two_rivals_is_a_new_one` in `crates/sql/session/tests/lock_holders.rs`, and a reproduction in `tests/bugs/locks`.

## Attempts to break it

A second review had the rival delete and insert in one statement, by an upsert, in a table without a key, and before a rollback to a savepoint. Those went as in PostgreSQL.
If the rival also changes a primary key, the new row is taken, as the documents say. A child that had waited was accepted under a parent that was inserted again, which [has been mended](a-child-was-accepted-under-a-replaced-parent.md).

## Cost

At that level, a write whose row has changed while it waited takes one more round trip with the row locked, and waits for the checker's stream. There is a new question, and a checker takes 8 bytes more for each key.
