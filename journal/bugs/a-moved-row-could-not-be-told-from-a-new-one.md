# A moved row could not be told from a new one

## How it showed

Under PostgreSQL's READ COMMITTED, once a rival had changed any primary key of the table:

- A statement that had waited took rows that were inserted meanwhile, and joined and sorted its rows anew.
- A cursor that its `LIMIT` had filled gave the next row in place of the moved one, and rows that traded keys traded places.

## Cause

A move is stored as a deletion and an insertion, and nothing linked the two. So a statement had to start afresh, or it would have missed the row.

## Fix

- A commit has a note at the key that a row had before the transaction, which names the key that it has after. Moves that were rolled back, and rows that were then deleted, leave none. Storage and the row log ignore the notes.
- A checker remembers each with its epoch, and with the time of the last deletion at that key. So it can say what *first* became of the row that was at a key at some epoch: it stays, was deleted, or went to another key.
  That names rows and not only keys, which [an earlier attempt](a-locking-cursor-lost-a-moved-row.md#attempts-to-break-it) did not.
- A second look, a second run and a cursor follow their rows from answer to answer. A moved row is then a changed row like any other, and must still lie within the keys that the query reads.
- A row that moves to a key which its transaction has vacated hides that deletion no more than an insert does.

A checker that does not remember says so, and a transaction with too many moves touches a marker. In both cases the statement started afresh, until [a later fix](a-forgotten-move-was-guessed-at.md).

## Tests

In `tests/stories`: `waits/rechecked_rows::a_waiting_statement_takes_no_new_row_after_a_key_has_moved`, `cursors/locking_cursors::a_cursor_that_its_limit_has_filled_follows_a_moved_row` and
`a_waiting_statement_follows_each_row_through_any_changes_of_keys.py`. Two more guard against a lost update: `waits/rechecked_rows::a_waiting_write_misses_no_row_of_very_many_that_have_moved`
and `each_write_changes_each_row_once_while_keys_keep_moving.py`. The checker's part has its own in `crates/commit/checker/src/moves.rs`.

`waits/rechecked_rows::a_waiting_statement_takes_no_new_row_after_very_many_keys_have_moved` shows what this left open.

## Why the rest seemed beyond mending

The statement must know, for each row that it found, which row that is now. The rows themselves do not tell: a transaction that moves row 1 to key 2 and inserts row 3 may leave the same bytes
as one that moves it to 3 and inserts 2. So somebody has to keep a link for each move, and the time of each deletion, for as long as a statement may wait. That has no bound in size or in time. These could keep it:

| who | why not |
|---|---|
| Checkers | They have only memory, and a fault empties it. All tables share their room for moves, so to tell them more of one transaction makes them forget the others' sooner |
| The mover's gateway | It would hold a finished transaction's keys for any older snapshot in the cluster, for up to a day, and may die first. It knows nothing of who else deleted a row |
| Journals and routers | They are trimmed as storage catches up, whoever is waiting. And an entry has no room for all of the notes |
| The row log | It exists only while there is a slot |
| Storage | It does keep what a snapshot needs. But each deletion would have to be stored with its row's new key, kept even where no snapshot can see it, and carried through copies, loads and rewrites. That is a new stored form |

Without the links there are three choices. To leave out the unknown rows loses updates. To fail breaks the promise that this level needs no retry, in a case that succeeds today.
To start afresh gives what PostgreSQL would, had the statement arrived just after the rival's commit. That does the least harm, and was chosen. But the table overlooks [storage's change log](a-forgotten-move-was-guessed-at.md).

## Attempts to break it

A second review compared about 1,100 seeded scenes with PostgreSQL: 23 statements and cursors, on eight shapes of table, beside rivals that moved rows through upserts, `MERGE`, cascades, triggers and savepoints.
It also tried spills, changes of schema and a subscriber. In loads at two gateways, about 12,000 writes of 12 shapes ran beside 50,000 statements that moved rows, with checkers killed, paused and scaled, and with moves that went untold.
No write missed a row or changed one twice. Beside 875,000 moves in a minute, no checker took more than 75 MB. These faults came to light, and were mended:

- A [parent whose key was only written differently](a-respelled-parent-seemed-deleted.md), and then moved, was missed. That was new.
- A locking query gave a moved row the place of the one whose key it had taken. A cursor left it out, if it had fetched the other and `ROLLBACK TO` had given the lock back.
  `locks/row_locks::a_row_that_moves_to_a_deleted_rows_key_keeps_its_own_place` shows both.
- Moves that were rolled back, or run again, used up the commit's room for notes: `locks/row_locks::moves_that_were_rolled_back_leave_room_for_others`.
- A checker knows only a key's last deletion. One after the asker's snapshot could hide an untold move before it, so the checker now says that the row only seems to stay, and the asker looks at the marker.
  This was found by reading, and has a test in `crates/commit/checker/src/history.rs`.

Another review read those changes, ran [further scenes](a-respelled-parent-seemed-deleted.md#attempts-to-break-it), and found no fault in them.

## Cost

A commit carries the two keys of each move, up to 512 KiB, which is about 10,000 moves of an integer. A checker keeps up to 16 MiB of them, or about 50,000.
It has none from before [the history that it remembers](../../docs/isolation.md#slow-transactions), which after a change of checkers is one second.
There is a new question to checkers. It takes a round trip for each commit that has moved a row, and one more if a row has been deleted. A transaction that neither moves a row nor waits pays nothing.
