# A stranger's write of a temporary table failed a cascade

## How it showed

A role with no grant had a temporary table with an enum in its primary key. By writing it, she made another's `DROP TYPE … CASCADE` fail with 40001.

## Cause

A table that loses its key is copied to new storage, and the commit must fail if a row was written meanwhile. Unless the database locks keys, nothing kept her out.

## Fix

The two take turns, as in PostgreSQL. Whoever writes a temporary table takes its lock if the primary key has a column of a user's type, or a generated one (`table_locks::is_due`).
A cascade that copies another session's table takes that lock first, and then moves its snapshot past her last write. The commit still checks the old storage, so no row depends on the lock.

Like [any change of schema that has waited](../../docs/sql.md), a cascade gets 40001 if it cannot move its snapshot, because other rows that its transaction has read have changed.

## Tests

In `tests/bugs/limits`: `a_strangers_temporary_write_fails_no_cascade.py` and `a_cascade_keeps_a_strangers_temporary_rows.py`.

## Attempts to break it

A second review ran 25 cascades beside a stream of her writes to two tables. No row was lost. One cascade got 40P01, since she took the two tables in the other order. Before, 24 got 40001.

Her open transaction now holds up the cascade. And her write still fails one whose transaction has read rows that have changed. Neither is a new power:
she could always do both by creating a temporary table of that type, as [anybody can who builds on what is changed](../../docs/sql/schema.md#changing-a-table-that-is-in-use).

## Cost

A transaction that writes such a table makes one more round trip. The cascade waits for it to end, and `lock_timeout` limits that wait.
