# An advisory lock had two holders after a stall

## Who found it

The tester of that day's fixes, a model. [One of them](a-lock-that-timed-out-waited-for-its-cleanup.md) had caused it, and 0.4.0 held.

## How it showed

In a block, a statement unlocked an advisory lock and failed while the journals stalled for a quarter of a second. The session took the lock again. After the stall, another session got it too.

## Cause

After an error, the session stopped waiting for the commit that removes the lock's row. An open transaction keeps such a lock as taken, so the next try found the row and wrote nothing. Then the removal committed.
By reading, a removal whose outcome stayed unknown for its whole timeout could do the same before.

## Fix

A lock is in doubt once a removal has begun. To take it again, the session first renews its heartbeat, which conflicts with that removal, and then looks whose it is. If the removal has won, the transaction [gets 40001](a-block-took-its-own-unlock-for-a-loss.md).
To wait for the removal to its end inside a block also passed the test, but brought back the late 57014 and left the unknown outcome.

## Test

`tests/bugs/locks/an_advisory_lock_that_is_taken_again_in_a_stall_has_one_holder.py`, and one in `advisory_locks.rs` that forces the race and has a mutant.
