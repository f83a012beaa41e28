# A routine failed for a change of a table that it had yet to use

## How it showed

Under PostgreSQL's READ COMMITTED, a routine in a transaction block got 40001 if a table that it went on to use was altered while it ran.

## Cause

Each of its statements has a fresh snapshot, but all share their caller's catalog.

## Fix

A statement that is about to use such a table has the client's statement run again, under the newer catalog.

## Tests

`a_routine_at_read_committed_outlives_a_change_of_schema.py` in `tests/bugs/locks`.

## Attempts to break it

A second review added a column and a check, and truncated a table, while a routine waited. Those went as in PostgreSQL. [A replaced function](a-replaced-function-failed-its-caller.md) still failed the transaction.
A routine does not see a view that is replaced or a table that is made while it runs, and a trigger's transaction still gets 40001. The documents say both.

## Cost

The routine's work is done again. After 16 runs it fails with 40001.
