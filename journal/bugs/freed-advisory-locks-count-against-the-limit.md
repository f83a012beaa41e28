# Advisory locks that were freed counted against the limit

## How it showed

A statement that took and freed a session's lock for each of more than 1,024 numbers failed with 54000, though it never held two.

## Cause

A lock's row is given up only when its statement ends, since that may be run again. The limit counted the rows.

## Fix

The limit counts the locks that are held. When there are as many rows, those that the statement has itself taken and freed are given up at once.
It remembers when, so that it does not take its own change for a rival's.

## Tests

`a_statement_may_take_and_free_more_locks_than_a_session_can_hold` in `crates/sql/session/tests/advisory_locks.rs`, and `a_statement_takes_and_frees_thousands_of_advisory_locks.py` in `tests/bugs/locks`.

## Attempts to break it

A second review mixed locks from before the statement, locks that it keeps and a transaction's locks among 1,100 that it frees. The same ones stayed held as in PostgreSQL.

## Cost

If rivals keep using the same locks, such a statement fails with 40001 after 16 runs.
