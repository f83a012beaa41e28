# A row was left out while its writer was bringing it back

Found by the tester of the late fixes, a model.

## How it showed

Under PostgreSQL's READ COMMITTED, a commit took seat 2, and an open transaction then exchanged it for seat 3. A locking cursor left seat 2 out without waiting, waited at seat 3, and left that out too. One seat was free all along (S2). A plain query that had waited at an earlier row did the same.

## Cause

A changed row was rechecked before its lock was asked for, so that the losers of a sold seat need not queue. That judges it at one snapshot, and a later row's wait then moves to another.

## Fix

Rows are left out unlocked only if they are all that the statement has left. Any other is locked first, as in PostgreSQL. A cursor never knows that, so it always locks.
That replaces [the fresh snapshot](a-locking-cursor-misses-a-row-that-came-back.md) which a fetch took before it left a row out.

## Cost

A row that is left out stays locked if others follow it, as in PostgreSQL. Losers of all their seats still do not queue, unless their query has a `LIMIT` that their rows just reach.

## Tests

The three stories that end in `an_open_writer_is_bringing_back`, and a mutant. `a_cursor_locks_each_row_as_it_is_fetched_and_gives_it_as_it_is_then` now expects PostgreSQL's lock at that level.
