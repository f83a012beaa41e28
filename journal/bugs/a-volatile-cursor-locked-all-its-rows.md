# A volatile cursor locked all its rows, and a sequence was altered under its users

## Who found it

A model that checked the promises.

## How it showed

A cursor for `SELECT id, random() … FOR UPDATE` locked all its rows at the first fetch. At PostgreSQL's READ COMMITTED, `ALTER SEQUENCE` did not wait for a transaction that had called `nextval`.

## Cause

A locking cursor makes its rows ahead of time, and again after a wait. So it could have nothing volatile. And `nextval` stood in no queue.

## Fix

Such a cursor keeps what its outputs are made of, and computes them once the row is locked.

`nextval` takes a shared hint on its sequence, for which a change waits. A lock would have failed the commit if it was lost, and no number depends on it.

## Tries and cost

At that level, a transaction's first `nextval` of each sequence takes one more round trip. A statement that runs alone is spared that, and so is not waited for.

**Still open:** a cursor locks all its rows at once if a condition or its order is volatile, or if a volatile output stands beside a subquery or a routine. To make the first kind again would give other rows, and the second would read at the wrong snapshot. A locking cursor that calls `nextval` is refused with 0A000.

Both kinds were later let lock row by row, and two of the reproduction's three cases held. But a cursor over 1,000 rows with `random() < 0.5` then gave 218 after a rival's update, since it drew twice, or 40001 at the default level.
And a subquery showed a row that was inserted after the cursor had been opened. So that was undone. A fix must remember each row's verdict, and compute subqueries apart from the volatile outputs. Nothing was tried for `nextval`.

## Test

In `tests/bugs/locks`, `a_volatile_cursor_and_nextval_lock_as_in_postgresql.py`. `a_cursor_with_a_volatile_condition_locks_rows_as_they_are_fetched.py` is expected to fail.
