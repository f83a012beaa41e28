# The switch to READ COMMITTED missed a new table

Found by the tester of schema changes, a model.

## How it showed

A table was created while the transaction that turns on PostgreSQL's READ COMMITTED was open. A writer without locks and one with them then committed overlapping bookings.

## Cause

The switch fails the writers of the tables in its snapshot, and nothing kept that list complete.

## Fix

The switch alters a name that each new table mentions, so the later of the two commits fails. It costs `CREATE TABLE` one key.

## Test

`schema/validation_beside_writers::a_table_made_while_read_committed_is_turned_on_fails_the_switch`.
