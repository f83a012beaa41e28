# A migration at READ COMMITTED lost a row

Found by the tester who checked a record of requests, a model.

## How it showed

Under PostgreSQL's READ COMMITTED, a transaction copied a table and dropped it. A row that another session had committed in between was gone. `TRUNCATE` and dropping a copied column did the same.

## Cause

A change of a table requires the reads that its transaction has made there. At this level none were kept.

## Fix

`state/left_behind.rs` keeps each read with its snapshot. Past a bound, it keeps only the oldest snapshot of each storage. A change that takes something away from a table makes those reads required, each with its own snapshot as its base.

To do that for every change of a table was considered and not done. `UPDATE … WHERE c IS NULL` and then `SET NOT NULL` is a common migration, can lose nothing, and would always fail on a busy table. This level exists for applications that do not retry.

Costs: a migration that copies a busy table without `LOCK TABLE` gets 40001, even if it copies the remainder later under a lock. An open transaction at this level keeps its first snapshot readable in storage, as one at the default level does.

## Test

`schema/concurrent_migrations::a_migration_at_read_committed_keeps_a_row_that_was_acknowledged_meanwhile`, and `a_migration_that_turns_to_a_copy_loses_no_row` and `a_migration_minds_no_write_that_it_cannot_lose` in the session's tests, with a mutant. The former's first run failed because its case of very many reads made them one by one, and outlasted a story's step. It now makes them at once.
