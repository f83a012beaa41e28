# A function captured a cast

## How it showed

With a function `date(timestamptz)` in `public`, anybody's `date(now())` ran that function. So it was for every cast that is written as a call, and for one form each of `width_bucket`, `like` and `pg_isolation_test_session_is_blocked`.
It takes `CREATE` on a schema in the caller's path, which no role has without a grant.

## Cause

The binder runs these itself, so they were not among the functions that hide a user's.

## Fix

`routine_call` asks for them before it chooses (`is_cast` and `unlisted_parameters` in `bind/call.rs`). As in PostgreSQL, a user's function is still called if it fits exactly and no built-in one does, or if it comes first in the path.
A stored view or index, also from an old backup, goes on calling what it did. No built-in function or view has a body in SQL, so nothing within one can be captured.

## Tests

`tests/stories/privileges/schema_usage.story::no_function_captures_a_cast_that_is_written_as_a_call`, and for old backups `tests/bugs/stored/an_old_backup_keeps_what_a_statement_now_means_otherwise.py`.

Each function of PostgreSQL 15's catalog was once given a rival with its parameters, and called. The rival is now chosen only over a polymorphic or variadic function, as in PostgreSQL, or where the call would otherwise fail because we lack the function.

## Attempts to break it

A second review made some 70 rivals and compared some 140 calls with PostgreSQL, among them SQL's special forms such as `AT TIME ZONE`. No call that works without a rival was captured.
A user's `"varchar"(text)` was no longer called for a `char`, and a view from an old backup no longer called a user's `width_bucket`. Both are mended.

## Cost

None.
