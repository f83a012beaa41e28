# A second run made an open transaction look aborted

## Who found it

The tester of clients, a model.

## How it showed

`pg_xact_status` said "aborted" of an open transaction whose statement had waited.

## Cause

The undo gave back the hint that says "in progress", and kept the id.

## Fix

`stop_relying_since` keeps that hint for every kind of undo. Only ROLLBACK TO did.

## Test

`tests/bugs/transactions/an_open_transaction_is_in_progress_after_its_statement_has_waited.py`.
