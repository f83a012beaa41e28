# A session's advisory locks went by its statements and transactions

## How it showed

An error took back the statement's locks and unlocks, and an unlock in a transaction freed nothing until that ended. A session whose lock had lapsed could commit if it unlocked first, or locked again. An imported snapshot made it lose a lock, and each lock ran its statement once more.

## Cause

Counts changed only when a statement succeeded. The commit depended only on locks that were still counted, and looked for their rows at its snapshot, which had to be moved past the session's own write.

## Fix

The counts change when the statement can no longer be run again, whatever its end, and rows are removed then. A commit depends on every lock that it may have worked under. If the snapshot is
older than the row, the row is locked and read afresh. The snapshot moves only if somebody else has held the lock since.

## Tests

`crates/sql/session/tests/advisory_locks.rs`, and five reproductions in `tests/bugs/locks` and `tests/bugs/outcomes`.

## Attempts to break it

A second engineer, who did not write the fix, tried locks and unlocks with second runs, timeouts, caught exceptions and savepoints, beside PostgreSQL 15. One statement cannot lock and unlock more than 1,024 numbers (54000),
and [a lock that the session also held outlasted its savepoint](a-borrowed-advisory-lock-outlasts-a-rollback.md).

## Cost

A transaction's advisory lock takes one round trip more, and a session's three. The row of a session's lock has another key.
