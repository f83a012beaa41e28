# READ ONLY refused writes of temporary tables

## Who found it

The tester of clients, a model.

## How it showed

They got 25006.

## Cause

The check did not ask what was written.

## Fix

Statements, COPY and sequence functions may write in the session's temporary schema.

## Test

`tests/stories/transactions/modes_and_savepoints.story::a_read_only_transaction_may_write_its_temporary_tables`.
