# A locking cursor lost a row whose key had changed

## How it showed

Under PostgreSQL's READ COMMITTED, a cursor `FOR UPDATE` left out a row whose primary key a rival had changed since the cursor was opened. PostgreSQL gives it in its place, with its new key.

## Cause

The cursor knew its rows only by their keys, and took no others when it made them again.

## Fix

A row with a new key cannot be told from a new row. So a cursor takes both kinds, [as other statements do](../../docs/read-committed.md#what-changes), but only if it misses one of its rows and a key of the table has changed.
If it finds as many as it misses, they take the vacant places. Otherwise each goes where the query now sorts it.
A cursor that its `LIMIT` has filled is as before: it gives the next rows that the query now finds, and the moved one only if it is among them.

## Tests

`cursors/locking_cursors::a_locking_cursor_follows_a_row_whose_key_has_changed` and `cursors/locking_cursors::a_locking_cursor_gives_a_moved_row_in_its_place` in `tests/stories`.

## Attempts to break it

A second review compared 40 cases with PostgreSQL: moves, swaps and chains of keys, a transfer, `LIMIT`, `OFFSET`, and the cursor's own transaction moving a row. No row came twice, and none showed half of a transfer.
Rows that traded keys came in another order, and a cursor that its `LIMIT` had filled could give another row. Both needed each moved row's former key, which [a commit now tells](a-moved-row-could-not-be-told-from-a-new-one.md).
The rule above remains for the moves that a cursor cannot follow.

An earlier attempt to mend that (6e13ecba) was undone. A move touched a marker for its pair of keys, and the cursor had a checker confirm its guess at the new key. That followed single moves.
A second review compared it with PostgreSQL on chains of moves, joins, keys of 8,100 bytes and two rivals that move different rows, and found that it broke three things:

- A marker names keys, not rows. If the moved row was then deleted or moved on, and another took the key, the cursor gave that one in its place. `cursors/locking_cursors::a_locking_cursor_takes_no_other_row_for_one_that_has_moved` guards against this.
- The search ran the query without its `LIMIT`, so a fetch failed on a division by zero in a row far beyond it.
- Each marker counted about 50 bytes towards a statement's 255 MiB. This was read in the code: the trial, with two million rows, ran out of memory with and without the change.

## Cost

One more question to a checker whenever such a cursor makes its rows again. In that case it also gives rows that were inserted meanwhile, and several moved rows may come in another order than PostgreSQL's.
A fetch that finds more rows in 32 runs fails with 40001.
