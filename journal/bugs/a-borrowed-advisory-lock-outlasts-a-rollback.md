# An advisory lock outlasted its savepoint

## How it showed

A session held an advisory lock, its transaction took the same, and rolled back to a savepoint. After the session's unlock, others still could not have it.

## Cause

The session only noted that its transaction relied on the lock, in a place that no rollback reached.

## Fix

The note is in [the transaction's own list](a-second-run-keeps-its-locks.md) of what it relies on.

## Tests

`a_rollback_frees_a_transactions_lock_that_the_session_also_held` in `crates/sql/session/tests/advisory_locks.rs`, and its reproduction in `tests/bugs/locks`.

## Attempts to break it

A second review tried seven orders of a session's lock, a transaction's lock, savepoints, caught exceptions and unlocks, beside PostgreSQL. No lock was freed early or kept too long.
One thing differed: a shared lock that a transaction took under its session's exclusive one kept other sharers out until the transaction ended, even if the session unlocked.
[That is fixed](a-borrowed-shared-lock-was-exclusive.md).

## Cost

None.
