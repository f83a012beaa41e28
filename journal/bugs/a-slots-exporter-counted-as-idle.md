# A slot's exporter counted as idle

Found by the tester of clients, a model.

## How it showed

`idle_session_timeout` ended the connection that held a new slot's snapshot, so the consumer's first copy failed with 22023.

## Cause

The timeout went by the session's status, which stays idle then.

## Fix

Such a session counts as in a transaction, as in PostgreSQL. So `idle_in_transaction_session_timeout` now applies to it instead.

## Test

`tests/bugs/feed/a_slots_exported_snapshot_outlasts_idle_session_timeout.py`.
