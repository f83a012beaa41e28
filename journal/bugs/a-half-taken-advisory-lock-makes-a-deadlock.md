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

A second review had six sessions at three gateways share one lock for 35 s, while the checkers were killed ten times. They took it plainly, twice, by a try, under `lock_timeout`,
in a block that rolled back, and as a transaction's lock, shared or not. In 640 turns of a session there was no 40P01, no second holder, and no lock left behind.
Two calls inside a block got 40001, and then held nothing. A removal that itself fails was not forced.

## Cost

One more commit after such a fault.
