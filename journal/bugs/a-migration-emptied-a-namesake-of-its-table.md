# A migration emptied a namesake of the table that it had copied

Found by the tester who recorded clients' requests, a model.

## How it showed

Under PostgreSQL's READ COMMITTED, a migration copied a table, and a rival replaced that by another of the same name. The migration then truncated or dropped the new one and committed. Acknowledged writes were lost.

## Cause

The reads that guard such a change were found by the table's oid, and nothing had been read of the new table.

## Fix

Whenever a transaction follows a change of schema, it notes the names that the tables and views which it has read have lost. To take something away from another's object of such a name gets 40001.

To fail after any change of any table that was read would have been simpler, but would fail migrations that are unrelated.

## Cost

Two look-ups for each table that was read, at each change of schema that the transaction follows.

## Test

`schema/concurrent_migrations::a_migration_loses_no_write_to_a_table_that_was_replaced_meanwhile`, `a_migration_empties_no_namesake_of_the_table_that_it_has_copied`, and a mutant.
