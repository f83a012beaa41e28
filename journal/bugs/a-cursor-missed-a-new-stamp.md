# A locking cursor returned a row with an outdated stamp

## How it showed

A transaction made a delta with a stamp, declared a cursor `FOR UPDATE`, and then ran `SET n = n + 0, updated_at = …` on the same row. The cursor returned the row with the earlier time. PostgreSQL passes over a row that its transaction has changed since.

## Cause

To tell whether a delta had been replaced, only its counters were compared.

## Fix

Its stamps are compared too.

## Tests

`a_cursor_that_locks_passes_over_a_row_that_got_a_new_stamp` in `crates/sql/session/tests/isolation.rs`.
