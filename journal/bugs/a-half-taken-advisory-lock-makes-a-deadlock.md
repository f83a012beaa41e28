# A half-taken advisory lock made a deadlock

## How it showed

Sessions that took turns at one advisory lock, and held nothing else, got 40P01 when a checker failed.

## Cause

A session had written the lock's row, and then found its turn lost. It tried again, and queued behind a rival that had the turn and was waiting for that row.

## Fix

The row is removed before the failure is reported. If that fails too, it is no longer renewed, and lapses.

## Tests

`a_checker_that_fails_as_a_lock_is_taken_makes_no_deadlock` in `crates/sql/session/tests/advisory_locks.rs`, and `tests/bugs/locks/sessions_that_share_one_advisory_lock_get_no_deadlock.py`.

## Attempts to break it

Only its author has tried it.

## Cost

One more commit after such a fault.
