# A procedure kept its first transaction's locks

## Who found it

The tester of clients, a model.

## How it showed

`UPDATE …; ROLLBACK; UPDATE …` in a DO block waited for itself for ever.

## Cause

`plan_and_run` held a reference to the first transaction while the whole procedure ran, and a transaction frees its locks when it is dropped.

## Fix

It drops the reference before a statement with routines runs.

## Test

`tests/bugs/transactions/a_procedures_first_transaction_frees_its_locks_when_it_ends.py`. In `crates/sql/session/tests/snapshot_moves.rs`, `a_procedure_frees_its_first_locks_and_invites_no_retry_after_a_commit`.
