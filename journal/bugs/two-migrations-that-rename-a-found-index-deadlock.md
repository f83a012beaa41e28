# Two migrations that found an index and renamed it deadlocked

Found by the tester of the fixes of rights, a model.

## How it showed

Each ran `CREATE INDEX IF NOT EXISTS` for an existing index, and then renamed it. One got 40P01. Both commit on 0.4.0.

## Cause

It was our regression. [The first statement kept the name's turn shared](two-idle-migrations-deadlock.md), and both then wanted it exclusively.

## Fix

An index has a turn of its own, which only its drop takes exclusively. Whoever finds the index shares that one. So a rename passes, as in PostgreSQL, and a drop waits.

The turn goes by the index's oid. One by its name would miss a transaction that renames the index and then drops it.

At first a rename or a move of the table passed too. The tester of this fix, a model, showed that a table which was swapped in then got no index. So a table that gives up its name takes the turns of all its indexes.

## Cost

None.

## Tests

`schema/concurrent_migrations::two_migrations_that_find_an_index_and_rename_it_do_not_deadlock`, `schema/concurrent_migrations::an_index_is_not_found_on_a_table_that_is_being_swapped_out` and `schema/concurrent_migrations::a_found_index_holds_up_its_drop_but_no_rename`.
