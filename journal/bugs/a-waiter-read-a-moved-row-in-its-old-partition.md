# A waiter read a moved row as one of its old partition

## How it showed

Under PostgreSQL's READ COMMITTED, an `UPDATE` waited for a row that a rival moved to another partition. It then failed with 23505, or passed the row over. With no move, a changed row got a new partner in a join if its partition had its columns in another order.

## Cause

A statement that is run again finds its rows at its first snapshot, and follows each to its present key. The old partition's scan then decoded the row by its own layout, and named itself as the row's home. Rows were shown as they were found only if all partitions were alike.

## Fix

A statement that meets a moved row starts afresh, as it does when a table has been redefined. PostgreSQL fails with 40001 there. A row as it was found is decoded by its own partition.

## Tests

`a_waiter_that_is_run_again_finds_a_row_in_its_new_partition` and `a_changed_row_of_any_partition_gets_no_new_partner`, in the session's `partitions.rs`.
