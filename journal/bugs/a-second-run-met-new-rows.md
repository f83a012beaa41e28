# A statement that was run again whole took new rows

## How it showed

Under PostgreSQL's READ COMMITTED, some statements that had waited changed or returned rows that were inserted meanwhile: `MERGE`, and those with a volatile condition, a lock under `LIMIT`, or locks or writes in several places.

## Cause

They cannot [look again by themselves](a-waiting-write-starts-afresh.md), and their second run read everything at the newer snapshot.

## Fix

The second run reads at the snapshot of the first. Only the rows that it is to lock or change are then brought up to date, and those that have been deleted or have left the index's range are dropped.
A routine's statement is run again in this way by itself, while the client's stands. A lone update of a counter that also has a locking clause is no longer made as a delta.

## Tests

`a_statement_that_is_run_again_whole_keeps_to_its_rows_and_sees_them_as_they_are_now` in `crates/sql/session/tests/lock_holders.rs`, and `waits/rechecked_rows::a_waiting_statement_of_any_shape_spares_rows_inserted_meanwhile` in `tests/stories`.
Of 306 cases that were compared with PostgreSQL, 198 had differed, and 27 still did: for [shapes that were mended later](some-waiting-statements-took-other-rows.md), or after a change of a primary key.

## Attempts to break it

A second review compared twelve shapes of statement with PostgreSQL, each beside five kinds of rival, and after writes of its own transaction. All agreed, unless [somebody had made a temporary table meanwhile](any-change-of-schema-let-new-rows-in.md).

## Cost

A second run takes three more round trips, and two for each further batch of rows. As in PostgreSQL, a `MERGE` that has waited now fails with 23505 where it inserts a key that a rival has inserted meanwhile.
