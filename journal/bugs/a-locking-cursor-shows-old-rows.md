# A cursor FOR UPDATE returned rows that had gone

## How it showed

It returned rows that its own transaction had updated or deleted since, so a loop acted on them twice.

## Cause

All rows of a query that locks are made at once, since a lock may have it run again.

## Fix

Each row is kept with what the transaction had written to it then, and a fetch passes over it if that has changed.

## Tests

`a_cursor_that_locks_passes_over_the_rows_that_its_transaction_has_changed_since` in `crates/sql/session/tests/lock_holders.rs`, and its reproduction in `tests/bugs/locks`.

## Attempts to break it

A second engineer, who did not write the fix, tried subqueries, joins, `FOR KEY SHARE`, updates that change nothing, and savepoints, which all agreed with PostgreSQL. With `LIMIT`, a row that is passed over [still counted](a-cursor-locks-rows-that-are-not-fetched.md), so too few were returned.

## Cost

A key in memory for each row of such a cursor.
