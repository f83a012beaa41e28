# LOCK TABLE fixed the snapshot, and could be passed

## How it showed

At `REPEATABLE READ` the first query after it was stale. `ACCESS SHARE` kept no table from being dropped. A session that was older than the database's setting heeded no table's lock.

## Cause

A real lock ran as a change of schema, which fixes the snapshot, and `ACCESS SHARE` relied on a snapshot that it did not take. Whether keys are locked was decided at login.

## Fix

`LOCK` leaves the snapshot to the first query. `ACCESS SHARE` shares the table's name, which every change of it needs. Whether keys are locked is read from each transaction's catalog, and making the setting fails those who are writing without locks.

## Tests

`to_lock_a_table_takes_no_snapshot_and_keeps_the_table` and `a_session_that_is_older_than_the_setting_heeds_the_locks_of_tables` in `crates/sql/session/tests/lock_holders.rs`, and four reproductions in `tests/bugs/locks`.

## Attempts to break it

A second engineer, who did not write the fix, tried `LOCK` before savepoints, a change of level, a change of schema and an imported snapshot, and [found two bugs](a-snapshot-imported-after-a-lock-is-ignored.md).

## Cost

A change of a table now waits for those who hold it in `ACCESS SHARE` mode.
