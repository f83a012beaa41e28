# SET TRANSACTION outlasted its savepoint

## Who found it

The tester of clients, a model.

## How it showed

Two SERIALIZABLE transactions committed a write skew, and a READ ONLY one wrote.

## Cause

It was refused only after a snapshot.

## Fix

It gets 25001 inside a savepoint too.

## Test

`tests/stories/transactions/modes_and_savepoints.story::set_transaction_in_a_savepoint_does_not_outlast_it`.
