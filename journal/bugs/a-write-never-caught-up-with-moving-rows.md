# A write never caught up with moving rows

## How it showed

Under PostgreSQL's READ COMMITTED, an `UPDATE … FROM` of six rows took seconds, and often over ten, while six clients kept changing those rows' primary keys.

## Cause

A waiter keeps its place in a row's queue, which is how it gets its turn. But the queue is that of a key, and after a move it was at the head of one that nobody wanted.
To learn the new key it had to read its rows again, and with a join that took so long that the rival had locked the row anew.

## Fix

A statement that has met a move asks the checkers [where its rows have gone](a-moved-row-could-not-be-told-from-a-new-one.md) after each further wait, and queues there at once. It reads again only when they have stopped moving.

## Tests

`a_joined_update_ends_while_keys_keep_moving.py` and `each_write_changes_each_row_once_while_keys_keep_moving.py` in `tests/bugs/locks`.

## Attempts to break it

A second review ran it [under load](a-moved-row-could-not-be-told-from-a-new-one.md#attempts-to-break-it), where every write ended, the slowest after 6.2 s on an overloaded machine.
A cancel, `lock_timeout` and `statement_timeout` each ended the wait for a moved row, and deadlocks were found. Workers with `SKIP LOCKED` took each of 6,897 jobs once while their keys moved.

## Cost

Such a statement asks one more question after each wait. As in PostgreSQL, it may wait for a moved row that no longer meets its condition.
