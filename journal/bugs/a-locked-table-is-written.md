# Routines, triggers and cascades wrote a locked table

## How it showed

Under `LOCK TABLE`, a function, a `DO`, a trigger or a cascade still wrote the table. So "lock it, copy it, truncate it" lost rows that had been acknowledged.

## Cause

The writers' lock was taken only for the tables in the plan of the client's own statement.

## Fix

`apply::write`, through which every row goes, takes the lock. A routine's statement and a cascade take it sooner, before they read.

## Tests

`a_locked_table_is_written_by_no_routine_trigger_or_cascade` in `crates/sql/session/tests/lock_holders.rs`, and `lock_table_keeps_out_*` in `tests/bugs/locks`.

## Attempts to break it

A second engineer, who did not write the fix, tried 27 roads to a locked table, with PostgreSQL as the judge: views, `MERGE`, `WITH`, `COPY`, `CALL`, `EXECUTE` in a routine, a column's default, a statement's trigger, four actions of foreign keys, `TRUNCATE … CASCADE` and changes of schema. Four were repeated at the stronger levels, and some with the writer first or after a rollback to a savepoint. Each waited, or is not supported at all. No faults were tried.

## Cost

Under PostgreSQL's READ COMMITTED, a round trip for each table that a transaction first writes in one of those ways.
