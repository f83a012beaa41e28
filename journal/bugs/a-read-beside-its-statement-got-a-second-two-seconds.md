# A read beside its statement got a second two seconds

## Who found it

The tester that kept a record, a model.

## How it showed

One role stalled for 1.5 s and another for longer. A query of a sequence, of `pg_sequences` or of `pg_current_wal_lsn()`, and a plain `EXPLAIN`, got 40001 after 3.45 s. 0.4.0 does the same.

## Cause

These read through a second transaction, or ask a sequence's owner, and each of those had a whole timeout of its own.

## Fix

`Services::within` ends such a read when the statement's time is up, also for `pg_replication_slots`. `EXPLAIN` shares its limit through `delegate`.
The time of a read that succeeds is not charged to the statement, or a query that asks for the position in each of some thousand rows would fail with no fault. So a stall that ends within such a read, followed by another, can still add up.

## Test

`tests/bugs/cluster/a_read_that_needs_a_second_transaction_ends_within_two_seconds.py`.

## Cost

A timer for each such read. Reads of tables are as before.
