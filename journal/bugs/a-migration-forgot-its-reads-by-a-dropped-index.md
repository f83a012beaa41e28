# A migration forgot its reads by a dropped index

Found by the tester who tried to break the fixes of access and migrations, a model.

## How it showed

Under PostgreSQL's READ COMMITTED, a transaction copied rows by an index, dropped the index and then dropped the table. A row that another session had committed in between was gone.

## Cause

[The earlier fix](a-migration-at-read-committed-lost-a-row.md) required only the reads of the indexes that the table still had.

## Fix

The transaction remembers the storage of each index that it drops or rebuilds, with its table. A later change that takes something away from that table requires the reads there too.

To count `DROP INDEX` itself as taking something away was considered and not done. It loses no row, and a migration that only replaces an index would fail on a busy table.

## Test

`schema/concurrent_migrations::a_migration_that_first_drops_an_index_keeps_a_row_that_was_acknowledged_meanwhile`, and two cases of `a_migration_that_turns_to_a_copy_loses_no_row` in the session's tests, with a mutant.
