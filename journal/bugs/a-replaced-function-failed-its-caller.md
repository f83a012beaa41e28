# A replaced function failed its caller

## How it showed

Under PostgreSQL's READ COMMITTED, a transaction got 40001 if a function that it called was replaced while it waited for a row.

## Cause

A call counted as a read of the function's definition, which the snapshot could not move past.

## Fix

At that level it does not count. A volatile routine that comes to call a function which has been replaced has the client's statement [run again](a-routine-outruns-its-catalog.md), and so calls the new one.
The functions of triggers, and those with `SECURITY DEFINER`, are guarded as before.

## Tests

`tests/stories/waits/routines_and_triggers.story::a_routine_at_read_committed_outlives_a_replaced_function`.

## Attempts to break it

A second review replaced, dropped and renamed volatile, immutable and `SECURITY DEFINER` functions under a waiting statement and a waiting block. No write was lost or made twice.
A statement that is run again may call the new function, or fail with 42883, as if it had begun after its wait. PostgreSQL goes on with the old one.

## Cost

Each call of a routine tests the isolation level.
