# A rollback to a savepoint hid a draw from `pg_locks`

## How it showed

A poller took a gap for final, and the transaction then inserted the id that it had drawn under the savepoint. The tester of transactions, a model, found it in 0.5.0.

## Cause

Sequences were cut from the list of a transaction's relations, as tables are.

## Fix

They have a list of their own, which only the transaction's end clears.

## Tests

The story `a_draw_stays_in_pg_locks_after_a_rollback_to_a_savepoint`.

## Cost

None.
