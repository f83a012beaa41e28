# A move between partitions outlived its undo

## How it showed

Under PostgreSQL's READ COMMITTED, an `UPDATE` by key reported no rows for a row that rivals were moving between partitions. The recorder saw it once (`damage`, seed 171041013).
With short pauses of checkers, routers and gateways, 5 updates in 523 missed the row.

## Cause

The fault was the rival's, and not the waiter's. A transaction keeps a note of each move, so that whoever waits for the row can follow it. An undo drops the notes that were made after the first write that it undoes.
A move between partitions was noted when the statement gathered the row, which is before any of its writes. So the note stayed when the statement was run again, as it is if the new key turns out to have changed.
The second run then saw that the row at the old key had left already, took the one that it moved for a new row, and told of no move. To every waiter the row had been deleted.

The early note had two more effects. After `ROLLBACK TO`, the commit told of a move that had been undone. And if one statement moved a row to the key that another of its rows was leaving, the two were confused.

The first guesses were all about the waiter, and all wrong: that it read two partitions at different snapshots, that it lost a row which came back to its first key, and that a checker misjudged the row's fate.

## Fix

Where the row began is looked up when it is gathered. The move is noted once the row's new partition has been written, as a move within one table always was.

## Tests

`a_waiter_follows_a_move_whose_statement_was_run_twice` and `each_kind_of_waiter_follows_each_kind_of_move`, in the session's `partitions.rs`, and
[the reproduction](../../tests/bugs/locks/an_update_finds_a_row_that_rivals_move_between_partitions.py). The mutant is "a move between partitions is noted before it is written".
