# A write with a join, or in a routine, took new rows after a wait

## How it showed

Under PostgreSQL's READ COMMITTED, such an `UPDATE` or `DELETE` changed rows that were inserted while it waited. A query `FOR UPDATE` returned them.

## Cause

The client's whole statement was run again, and only one of a single table could then keep to its rows.

## Fix

The write or the locking clause looks again by itself, while the rest of its statement or routine stands. It reads its own table at the newer snapshot and all others at its first, as PostgreSQL does.

## Tests

`a_write_that_has_waited_sees_all_other_rows_as_it_did_at_first` in `crates/sql/session/tests/lock_holders.rs`, the test after it, and a reproduction in `tests/bugs/locks`.

## Attempts to break it

A second review compared 17 shapes of statement with PostgreSQL, each behind six rivals and with three sets of indexes. Two thirds of the cases differed, since [those shapes were run again afresh](a-second-run-met-new-rows.md).

## Cost

The second look reads the other tables from storage, and not from the gateway's cache.
