# A portal that was read slowly counted as idle

## Who found it

The tester of clients, a model.

## How it showed

`idle_in_transaction_session_timeout` ended a session between two Executes.

## Cause

It applied to the wait for every message.

## Fix

It applies only after a ReadyForQuery.

## Test

`tests/bugs/transactions/a_portal_that_is_read_slowly_is_not_idle.py`.
