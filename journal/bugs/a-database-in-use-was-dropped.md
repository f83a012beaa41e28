# A database in use was dropped

## How it showed

A plain `DROP DATABASE` destroyed a database that had sessions, where PostgreSQL refuses.

## Cause

It asked nobody.

## Fix

Without `FORCE` it asks every gateway, waits five seconds, and fails with 55006 if there is a session or a gateway is silent.

## Tests

- `a_database_that_is_in_use_is_dropped_only_by_force`, in crates/sql/session/tests/migrations.rs
- tests/bugs/schema/drop_database_spares_one_that_is_in_use.py

## Attempts to break it

A second engineer, who did not write the fix, logged in between the survey and the commit. That session [was let in](a-login-slipped-past-drop-database.md).

## Cost

While a gateway is silent, only `WITH (FORCE)` drops a database.
