# Those who waited for a session's advisory lock were in no queue

## How it showed

Deadlocks through such a lock hung for ever. A session never got its turn among transactions, and waited for its own transaction's lock.

## Cause

A waiter polled the row, from a transaction of its own.

## Fix

Everybody queues for the lock's key, in the client's transaction, and only those who have the turn poll the row. The transactions of a session that holds locks claim a key that names it whenever they
wait. Its waiters queue for that key, so the ordinary search for deadlocks passes through.

## Tests

`sessions_and_transactions_wait_in_one_queue`, `a_deadlock_through_a_sessions_lock_ends_one_side` and `a_session_never_waits_for_itself` in `crates/sql/session/tests/advisory_locks.rs`, and four reproductions in `tests/bugs/locks`.

## Attempts to break it

A second engineer, who did not write the fix, had 20 clients take rows, tables and advisory locks at two gateways through 21 changes of the number of checkers, one straight after another, and through 21 more while checkers were killed or paused.
Among 3,336 commits, no two holders overlapped. But a failed checker [made a deadlock of one lock](a-half-taken-advisory-lock-makes-a-deadlock.md).

## Cost

One more question to a checker for each look of a waiter, twenty times a second.
