# A block took its own unlock for a loss

Found by the tester of the fixes to waiting joins and advisory locks, a model. It was a regression of [a fix in 0.4.1](a-lock-that-timed-out-waited-for-its-cleanup.md), and in no release.

**How it showed.** In a block, a statement unlocked an advisory lock and failed while the journals stalled. To take that lock again, or to commit, then gave 55000, "an advisory lock was lost", which no client retries.

**Cause.** The session had stopped waiting for the removal of the lock's row. When it found the row gone, it could not tell its own removal from a lapse.

**Fix.** It still cannot, so the transaction still fails. But the session has unlocked that lock and no longer counts on it, so the error is 40001. 0.4.0 waited for the removal and went on, at the price of an error that came seconds after `statement_timeout`.

**Test.** `tests/bugs/locks/a_block_that_unlocks_in_a_short_stall_can_lock_again.py`.
