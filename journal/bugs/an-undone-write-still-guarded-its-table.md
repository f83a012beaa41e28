# An undone write still guarded its table

## Who found it

The tester of the record, a model.

## How it showed

Under PostgreSQL's READ COMMITTED, a change of a table failed a transaction whose write to it had been rolled back to a savepoint.

## Cause

The rollback gave back the table's lock, and left its guard required.

## Fix

Guards are numbered as they become required, and a savepoint has their count.

## Test

`tests/stories/isolation/concurrent_writes.story::a_write_that_was_rolled_back_is_not_failed_by_a_change_of_its_table`.
