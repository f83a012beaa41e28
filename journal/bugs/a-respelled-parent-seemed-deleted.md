# A parent whose key was written differently seemed deleted

## How it showed

Under PostgreSQL's READ COMMITTED, a rival changed a `numeric` primary key from 1 to 1.0, in a table that a foreign key refers to. An `UPDATE` that had waited for the row passed over it, so that update was lost.

## Cause

The children of such a row must be given the new spelling, so the old key counted as given up. That deletes the key beside the row, which is also how a waiter learns that its row was deleted and inserted again.

## Fix

If the new key equals the old, the key beside the row is only touched. That conflicts with new children as before.

## Tests

`foreign_keys/beside_other_transactions::a_waiting_write_finds_a_parent_whose_key_is_only_written_differently` in `tests/stories`.

## Attempts to break it

A second review compared 405 scenes with PostgreSQL, on keys of `numeric`, floats, intervals, padded characters, `jsonb`, arrays and ranges, also through a unique column, a cascade and a table's reference to itself.
In 500 seeded scenes, rivals respelled, moved and deleted rows through upserts, `MERGE`, triggers and savepoints, beside waiting statements and locking cursors. None differed, whereas eaac8eb4 differs in 233 of the 500.
In 1,296 races of a new child with a respelling or a removal of its parent, at every isolation level, no orphan was left.

## Cost

None.
