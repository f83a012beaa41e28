# A swap of schemas left a row behind

Found by the tester who tried to break the fixes of access and migrations, a model.

## How it showed

A transaction copied a table to another schema and swapped the schemas' names. A row that another session had committed in between stayed in the retired schema, at the default level too.

## Cause

`ALTER SCHEMA … RENAME` changed only the schema's own row. No table counted as redefined, so the migration's reads were not required, and no writer noticed.

## Fix

Within a transaction, the rename redefines each table and view of the schema, and requires the reads of earlier snapshots, as a rename of each would. A rename that stands alone has copied nothing, and still disturbs no writer.

With only that, renaming a schema of 1,500 tables took 87 s under PostgreSQL's READ COMMITTED, since the statement was run again after each table's lock. A change now takes all of its locks and is then run again once, which took 1.7 s. Both were single runs on a busy machine.

Cost: such a transaction fails the open writers of the schema's tables with 40001. Under PostgreSQL's READ COMMITTED it waits for their locks instead. PostgreSQL does neither. Its commit grows with the number of tables, as that of `DROP SCHEMA … CASCADE` does.

## Test

`schema/concurrent_migrations::a_migration_that_swaps_schemas_keeps_a_row_that_was_acknowledged_meanwhile`, and `a_migration_that_swaps_schemas_loses_no_row` in the session's tests, with a mutant.
