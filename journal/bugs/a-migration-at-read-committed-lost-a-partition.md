# A migration at READ COMMITTED lost a partition

Found by a tester, a model.

## How it showed

Under PostgreSQL's READ COMMITTED, a transaction copied a partitioned table and dropped it. A partition that had been added in between went with it, with its rows.

## Cause

Each new statement forgot the guards of the tables that had only been read, so the `DROP` went by a newer catalog than the copy.

## Fix

The transaction remembers the snapshot at which it gave up each guard. A change that [takes something away](a-migration-at-read-committed-lost-a-row.md) from a table fails with 40001 if the table or one of its partitions has been changed since.

## Test

`schema/concurrent_migrations::a_migration_at_read_committed_keeps_a_partition_that_was_added_meanwhile`, and `a_migration_that_turns_to_a_copy_loses_no_partition` in the session's tests, with a mutant.
