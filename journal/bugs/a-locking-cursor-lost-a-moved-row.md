# A locking cursor lost a row whose key had changed

## How it showed

Under PostgreSQL's READ COMMITTED, a cursor `FOR UPDATE` left out a row whose primary key a rival had changed since the cursor was opened. PostgreSQL gives it in its place, with its new key.

## Cause

The cursor knew its rows only by their keys, and took no others when it made them again.

## Fix

A row with a new key cannot be told from a new row. So a cursor takes both kinds, [as other statements do](../../docs/read-committed.md#what-changes), but only if it misses one of its rows and a key of the table has changed.
If it finds as many as it misses, they take the vacant places. Otherwise each goes where the query now sorts it.
That does nothing for a cursor that its `LIMIT` has filled, which has [a fix of its own](a-filled-cursor-lost-a-moved-row.md).

## Tests

`a_locking_cursor_follows_a_row_whose_key_has_changed.py` and `a_locking_cursor_gives_a_moved_row_in_its_place.py` in `tests/bugs/locks`.

## Attempts to break it

A second reader compared 40 cases with PostgreSQL: moves, swaps and chains of keys, a transfer, `LIMIT`, `OFFSET`, and the cursor's own transaction moving a row. No row came twice, and none showed half of a transfer.
Rows that traded keys came in another order, and a cursor that its `LIMIT` had filled could give another row.

## Cost

One more question to a checker whenever such a cursor makes its rows again. In that case it also gives rows that were inserted meanwhile, and several moved rows may come in another order than PostgreSQL's.
A fetch that finds more rows in 32 runs fails with 40001.
