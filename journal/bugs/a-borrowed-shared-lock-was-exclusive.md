# A borrowed shared lock was exclusive

## How it showed

A session held an advisory lock, and its transaction took the same in shared mode. After the session's unlock, other sharers were kept out until the transaction ended.

## Cause

The transaction borrowed the session's lock, which has only one mode.

## Fix

The transaction takes an ordinary shared lock of its own. It borrows only if it would have to queue, which is behind somebody who waits for the exclusive lock. Later sharers wait behind that one anyway.
If that one gives up, they still wait for the transaction.

## Tests

`locks/advisory_locks::a_borrowed_shared_advisory_lock_admits_other_sharers` and `locks/advisory_locks::a_shared_advisory_lock_outlasts_its_sessions_exclusive_one` in `tests/stories`.

## Attempts to break it

A second review compared 150 random orders of locks, unlocks, savepoints, caught exceptions and waiting rivals with PostgreSQL, and a deadlock. All came out alike.
When all checkers were killed and a rival took the lock, the sharer could not commit, whether it had written or not.
PostgreSQL does admit sharers once the exclusive waiter has given up. That was [mended later](a-waiter-was-neither-named-nor-passed.md).

## Cost

In that case only: a round trip for the lock, and another look at the session's. The lock can be lost with its checker, like any transaction's.
