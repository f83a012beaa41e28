# A cursor that its LIMIT had filled lost a moved row

## How it showed

Under PostgreSQL's READ COMMITTED, a cursor `FOR UPDATE` with a `LIMIT` gave the next row in place of one whose primary key a rival had changed. A row that had taken another's key took its place too.

## Cause

A commit stores a move as a deletion and an insertion, so the cursor could not tell which of its rows had gone where.

## Fix

A move also touches a marker for its pair of keys. Nothing is stored, but checkers remember it. A cursor whose row has left looks through its query's changed rows, and asks a checker which of them it has become.
That decides only where a row comes. Each is still read, tested and locked as before.

A row that moves twice between two fetches is not followed, since no snapshot need ever show the key in between. Nor is any if over 128 of the cursor's rows have changed, if it would take over 16,384 guesses, or if the checker has been replaced.
Those need each row's former key in the commit, which is a change of format. To fail with 40001 instead would also fail the fetches that are right now, where a row has moved out of the query.

## Tests

`a_cursor_that_its_limit_has_filled_follows_a_moved_row.py` and `a_locking_cursor_tells_which_row_has_moved_where.py` in `tests/bugs/locks`.
`a_cursor_that_its_limit_has_filled_follows_a_row_that_moves_twice.py` is open.

## Attempts to break it

None yet.

## Cost

At this level, one more key in the commit for each moved row, and up to 256 for each table.
Once a key of the table has changed, a cursor that makes its rows again reads those ahead of it twice more. If one has moved, it runs its query once without the `LIMIT`.
