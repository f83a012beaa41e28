# Rows that were locked after a change of checkers could not be committed

## How it showed

In the promise check of `scale`, with seed 769971111 and no fault. 3 of 27 transactions that only locked 12,000 rows got 40001, "snapshot too old", at `COMMIT`.
Each time the checkers had changed while the locking statement ran.

## Cause

A checker that gains keys knows their last second. Older history comes only with a lock. So it could not say whether a row that was locked after the move had changed since the snapshot.

## Fix

If the transaction writes nothing, storage is asked instead. Each locked row must be the same now as at the snapshot. So must all else that the transaction has read, since an earlier holder may have
left the row alone and written elsewhere. The transaction would then have gone just the same had it begun now. Under PostgreSQL's READ COMMITTED the locked rows alone are compared.

The checkers still answer for the system's own keys, and for whether each lock has lasted. A transaction that writes is judged as before.

If something else that the transaction has read did change, storage cannot tell whether a holder of its rows changed it. [The last checker now tells](a-late-lock-failed-for-what-else-was-read.md).

## Tests

`tests/bugs/locks/rows_that_are_locked_just_after_a_change_of_checkers_can_be_committed.py`, and `rows_that_are_locked_after_their_keys_have_moved_are_judged_by_storage` in `crates/sql/session/tests/lock_holders.rs`.

## Attempts to break it

A second review tried 60 cases on real processes: after `scale` and after killing all checkers, at three levels, with exclusive and shared locks. A rival changed or deleted the row
before the lock, or tried to change and restore it under the lock. Nobody committed who had seen a stale row or lost a lock. Savepoints make no difference:
`storage_vouches_for_no_late_lock_on_a_stale_row_at_any_level`. A rival's commit that is still on its way to storage was considered only by reading.

## Cost

Such a commit reads its rows twice more. Under PostgreSQL's READ COMMITTED, a transaction that has only locked rows and then lost its checkers
gets its 40001 at `COMMIT`, and no longer at its next statement.
