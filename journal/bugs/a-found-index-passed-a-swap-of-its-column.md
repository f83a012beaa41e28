# A found index passed a swap of its column

Found by the tester of the last fixes to waits, a model. It was a regression of [the fix for two renames](two-migrations-that-rename-a-found-index-deadlock.md), and 0.4.0 has it too.

**How it showed.** An open migration renamed a column and its index, and added a new column of the old name. `CREATE UNIQUE INDEX IF NOT EXISTS` found the old index at once, so the new column got none.

**Cause.** The migration took the turn of the index only if it renamed the table.

**Fix.** It also does if it renames a column.

**Cost.** None for a commit or a read. Such a rename waits for open transactions that have found an index of its table, as in PostgreSQL.

**Test.** `schema/concurrent_migrations::an_index_is_not_found_on_a_column_that_is_being_swapped_out`.
