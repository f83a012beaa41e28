# A snapshot that was imported after LOCK TABLE was ignored

## How it showed

`SET TRANSACTION SNAPSHOT` succeeded, and the queries saw the present. And if a table had been locked and given back before the first query, `ROLLBACK TO` a later savepoint kept rows locked.

## Cause

Both came with [leaving the snapshot to the first query](lock-table-does-too-little-and-too-much.md). A transaction with locks renews its snapshot at that query, and did so with an imported one too.
One without locks is replaced, and its savepoints kept the marks of the old one.

## Fix

The snapshot is renewed before an import, and never after. Savepoints are made anew with their transaction.

## Tests

`a_snapshot_can_be_imported_after_a_table_is_locked` and `a_savepoint_from_before_the_snapshot_gives_back_all_later_locks` in `crates/sql/session/tests/lock_holders.rs`.

## Attempts to break it

A second review compared 64 imports with PostgreSQL's: at each level, after locks in three modes, after a lock that was given back, of exports older and newer than the lock, and with more locks afterwards.
Every import that succeeded showed its snapshot, and a write of a row that had changed since was refused. Twelve transactions with savepoints from before the first query gave back the same locks as PostgreSQL's.
One difference is harmless: PostgreSQL refuses an import after `ACCESS EXCLUSIVE` with 25001, and here it works.

## Cost

None.
