# Two migrations that find nothing to do can deadlock

Found by the tester of the fixes before, a model.

## How it showed

Two blocks that run `CREATE INDEX IF NOT EXISTS` for existing indexes, in opposite orders, get 40P01. 0.4.0 and PostgreSQL run both.

## Cause

It was our regression: [a statement that does nothing](a-change-that-did-nothing-passed-its-rival.md) kept its subject's turn exclusively, whatever lock PostgreSQL keeps for it.
So `DROP TRIGGER IF EXISTS`, `DROP POLICY IF EXISTS`, `ALTER DOMAIN` and a type's `OWNER TO` deadlocked too.

## Fix

`CREATE INDEX IF NOT EXISTS` shares the turn of the index's name. Whatever takes the index away needs that turn, and no other change of the table does. It has since got [a turn that lets renames pass](two-migrations-that-rename-a-found-index-deadlock.md).

`DROP`, `ALTER DOMAIN`, `COMMENT`, the `REVOKE` of a role, and `OWNER TO` of anything but a relation wait for their turn and then give it back. A rival that comes afterwards counts as the later of the two.

The other forms keep their turns. So two `ALTER TABLE`s that do nothing can still deadlock in opposite orders, as in PostgreSQL.

To share the table's turn was the first form of the earlier fix. Two copies of one migration then deadlock when both go on to change the table.

## Cost

None.

## Test

`schema/concurrent_migrations::two_migrations_that_find_their_indexes_in_another_order_do_not_deadlock` and `schema/concurrent_migrations::idle_changes_that_keep_no_lock_in_postgresql_do_not_deadlock`.
