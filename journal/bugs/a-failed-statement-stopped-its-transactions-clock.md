# A failed statement stopped its transaction's clock

Found by the tester of clients, a model.

## How it showed

`transaction_timeout` never ended a transaction that had had an error under a savepoint, so it kept its locks.

## Cause

The time of its start was cleared whenever the block had failed.

## Fix

It is cleared only if no transaction is open. That costs nothing.

## Test

`tests/bugs/transactions/a_transactions_timeout_outlasts_an_error_under_a_savepoint.py`.
