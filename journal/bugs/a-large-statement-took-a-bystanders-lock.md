# A large statement stopped its thread's other sessions, and cost them their locks

## How it showed

A tester, a model, found it in 0.5.0. An `UPDATE` of two unique columns in 900,000 rows stopped the other sessions of its thread for 3.5 to 4.6 s. `FOR UPDATE` of 800,000 rows, and `ROLLBACK TO` after it, each took over a second.
Every time, another session lost its lock on a row of another table, and its commit got 40001.

## Cause

The transaction crate's passes over a statement's keys had no checkpoint, since they hold the transaction's state borrowed and must not be left half done. Leases were renewed by the same thread.

## Fix

The passes go in slices of 2,048 keys, between which the thread serves others and the statement is not stopped. And another thread [stands in](../long-turns.md) for one that is in a long turn, so a pass that has been overlooked costs no lock.
That needs cluster version 11.

## Cost

A transaction of fewer than 2,048 keys never gives way. A larger one lets the thread's other sessions have a batch after each slice, so it takes longer beside them.

## Tests

In `tests/bugs/limits`: `a_large_update_holds_up_no_other_session_and_takes_no_lock_away`, `locking_many_rows_takes_no_other_sessions_lock_away` and `no_large_transaction_keeps_its_gateways_thread_for_long`.
The stand-in has `a_stand_in_speaks_for_a_thread_that_computes_and_not_for_one_that_is_stuck` in the runtime, and `a_gateway_that_is_said_to_be_busy_keeps_its_locks_and_nobody_elses` in the checker.
