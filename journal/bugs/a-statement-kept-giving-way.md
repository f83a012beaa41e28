# A statement of several rows stalled beside clients that locked them one by one

## How it showed

Six clients worked on sixteen rows, some with one `UPDATE` and some row by row. Transactions waited for two to six seconds, and about ten committed in a second.
95cb781 did the same, but not with cursors, which [then locked all of their rows at once](a-cursor-locks-rows-that-are-not-fetched.md).

## Cause

A statement takes its rows in the order of their keys, which begin with a hash. So it met the others in a cycle, which takes some tenths of a second to find. It gave way, began again in the same order, and met the next.

## Fix

For 30 s after such a cycle, a gateway thread's statements on that table do not wait for one row while they hold another. They give the others back at once, wait for the busy one, and try the rest again.
So they end up in the queue that the other clients begin with, whatever their order. After 64 tries a statement waits as before, so it cannot starve. The same load now commits 150 to 300 in a second.

## Tests

`a_write_of_several_rows_is_not_held_up_by_those_who_lock_them_one_by_one` in `crates/sql/session/tests/lock_holders.rs`.

## Attempts to break it

A second review had six clients change four of sixteen rows for 15 s, one by one and by `MERGE`, a join and `FOR UPDATE`. All 2,624 transactions committed, the slowest in 0.6 s, and the sum was right.

## Cost

Each thread still waits out one cycle every 30 s. Meanwhile such a statement takes a few more round trips when a row is busy, and later arrivals may pass it at the rows that it gives back. A statement with more than 256 keys behaves as before.
