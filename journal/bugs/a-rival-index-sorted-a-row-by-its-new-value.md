# A row that was waited for lost its place when another index won

## How it showed

Under PostgreSQL's READ COMMITTED, `WHERE team = 0 ORDER BY rank LIMIT 1 FOR UPDATE` waited for a row whose `rank` a rival then raised. PostgreSQL returns that row, and so did Ledgerline
with an index on either column. With both indexes it returned the next row. Random pairs of a holder and a waiter, run on both servers, showed it.

## Cause

When [the index that wins](../indexes-that-compete.md) does not give the order, its rows are sorted as they were found, and are then brought up to date. But the entries that it had gathered
during the contest were followed a step earlier, and that step brought them up to date already.

## Fix

The reader renews no row from the end of the contest until the sort is done.

## Tests

`a_row_that_was_waited_for_keeps_its_place_whichever_index_wins` in `crates/sql/session/tests/lock_holders.rs`.
