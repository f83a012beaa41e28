# A write that waited twice missed a moved row

## How it showed

Under PostgreSQL's READ COMMITTED, five clients changed the primary keys of three rows, and updated all three. About one in ten lone updates of a counter left rows out, and reported success.

## Cause

Such an update is [run again](a-second-run-met-new-rows.md) if its deltas are refused, and then keeps to the rows of its first run, provided that no key has moved.
It asked that only once. If it then had to wait and look again, a row that had moved during that wait seemed to have been deleted.

## Fix

A statement that keeps to its first run asks again before each further look, and starts afresh if a key has moved.

## Tests

`tests/bugs/locks/a_write_that_waits_twice_misses_no_moved_row.py`.

## Attempts to break it

None yet.

## Cost

One more question to a checker for each further wait of such a statement.
