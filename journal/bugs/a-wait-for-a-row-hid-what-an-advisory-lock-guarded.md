# A wait for a row hid what an advisory lock guarded

## How it showed

On 4f9b8974, under PostgreSQL's READ COMMITTED, `UPDATE u SET n = (SELECT sum(n) FROM t) RETURNING pg_advisory_xact_lock(1)` waited for a row and then got the lock. It stored a sum from before the last holder's changes.
Eight clients that numbered rows under such a lock drew some numbers twice. PostgreSQL keeps its snapshot too, but here the holder is [promised](../../docs/sql/advisory-locks.md) all that was done under the lock (D29).

## Cause

After a wait for a row, a statement reads the other rows at its first snapshot. The lock was compared only with the transaction's newer one, and a statement that was run again for it still kept to the first.

## Fix

Whoever takes an advisory lock says at which snapshot its statement reads (`snapshot_before_waits`). If another has held the lock since, the statement starts afresh.
Only the statement that takes the lock counts. One whose trigger or volatile routine takes it keeps to its rows, since their statements have snapshots of their own.

## Tests

`tests/bugs/locks/a_statement_sees_what_was_done_under_an_advisory_lock_after_a_wait_for_a_row.py`

## Attempts to break it

We had eight clients at two gateways contend for three rows and one lock of each kind, in statements, loops, procedures and triggers. None failed, no update was lost, and no number came twice.

A second review ran 22 statements, loops, handlers and savepoints behind such a wait. No write, notice, setting or count of a session's lock came twice, and no lock was left.
But beside new rows the statement [could start afresh without end, or deadlock](a-statement-started-afresh-without-end.md).

## Cost

Such a statement asks the checkers once more. If the lock has been held meanwhile in a mode that keeps its own out, it is run once more, and may meet rows that were inserted during its wait.
Those eight clients committed up to a quarter fewer such statements, in one run on a busy machine.
