# A migration lost a concurrent write

## How it showed

A transaction renamed a table, copied its rows and dropped it. A row that another session had inserted meanwhile was gone. A foreign key that was
added in a transaction block committed as valid, although a parent had been deleted meanwhile.

## Cause

A change of a table failed only the writers that committed after it. What the migration itself read was an ordinary read of a snapshot. A deleter
who knows nothing of a new foreign key does not write the key that its validation relies on.

## Fix

Once a transaction redefines a table, all that it has read there, before or afterwards, is required at its commit (`state/redefined.rs`).
A new foreign key redefines its parent.

## Tests

- `a_migration_fails_if_what_it_has_read_of_its_table_is_written`, in crates/sql/session/tests/migrations.rs
- `a_migration_minds_neither_what_it_has_not_read_nor_a_change_that_it_has_undone`, in crates/sql/session/tests/migrations.rs
- `a_foreign_key_that_is_new_in_its_transaction_keeps_its_parents`, in crates/sql/session/tests/migrations.rs
- tests/stories/schema/concurrent_migrations.story::a_migration_keeps_a_row_that_was_acknowledged_meanwhile
- tests/stories/schema/concurrent_migrations.story::a_foreign_key_added_in_a_transaction_leaves_no_orphan
- `a_migration_still_minds_a_row_whose_lock_it_has_given_back`, in crates/sql/session/tests/migrations.rs

## Attempts to break it

A second engineer, who did not write the fix, tried 18 ways of reading the table, before and after its change, against an insert and a delta:
indexes, filters, aggregates, cursors, `COPY`, routines, 9,000 lookups, and reads that a savepoint or an exception undid. Nothing was lost.
The simulator's `migrations` now moves rows beside a writer, and catches two mutants of this rule. The fuzzer in tests/bugs/_lib has migrations of
several statements and paused gateways. It finds the lost write on 95cb781.

## Cost

Such a migration now fails with 40001 beside writers of what it reads. Past 8,192 reads it requires whole buckets. Every other read pays one test of an empty map.
