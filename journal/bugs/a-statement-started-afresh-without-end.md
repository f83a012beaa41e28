# A statement started afresh without end

## How it showed

On d56e7732, under PostgreSQL's READ COMMITTED, `UPDATE u SET n = n + 1 RETURNING pg_advisory_xact_lock_shared(1)` did not end while others kept adding rows, holding them, and sharing that lock. Nor did one with a lock for each row.
And it deadlocked with a transaction that took a new row first and then the same lock, as it did itself. None of this happened on 4f9b8974.

## Cause

[A statement starts afresh](a-wait-for-a-row-hid-what-an-advisory-lock-guarded.md) if it has waited for a row and another has held its advisory lock since. Another sharer counted as such a holder, and nothing bounded the fresh starts.
The statement also kept its turn at the lock while its next run waited for rows.

## Fix

Only a holder that would have kept it out counts, as when there is no wait for a row (`start_afresh_if_held`). It gives its turn back. After 128 fresh starts it fails with 40001, for which one that runs alone is tried again as for any conflict.

## Tests

`tests/bugs/locks/a_statement_with_advisory_locks_ends_beside_a_stream_of_new_rows.py` and `tests/bugs/locks/a_row_and_then_an_advisory_lock_make_no_deadlock.py`

## Attempts to break it

We ran the 22 cases of the earlier page again, and six kinds of statement beside holders of rows, sharers and inserts.

A second review ran seven queues and numberings with 32 workers, and 48 pairings of locks behind a wait for a row. There was no second holder, no stale read and no error, where 4f9b8974 drew most numbers twice.
Two kinds of work that succeed on PostgreSQL and on 4f9b8974 do not now. Both need a rival to come first over 128 times, and both are open:

- A routine's loop over 150 rows, each held with its lock, gets 40001 though no row is added (`a_loop_that_waits_for_many_rows_and_takes_their_advisory_locks_succeeds.py`).
  A higher bound only moves that. A mend must start the routine's statement afresh, and not the client's.
- The test of the stream accepts 40001, and has its statement in a block because one that runs alone outlasts its 200 rounds. So it shows only that the bound holds.
  Alone, the statement is tried up to 64 times, with 128 starts each. One had not ended after 110 s of such a stream.
  `a_statement_with_an_advisory_lock_for_each_row_succeeds_beside_a_stream_of_new_rows.py` asks for the answer, alone and in a block.

## Cost

That 40001, where PostgreSQL answers from a snapshot that hides what was done under the lock. A routine's fresh starts all count for the client's statement.

## Why the last test stays open

In each of its rounds, a row is committed and then the statement's lock is taken and given back. D29 promises that the statement sees all that was committed before that holder ended, and so the new row.
It must then wait for that row, during which the next round happens. So it cannot end before the stream does without breaking D29, which is what keeps it from drawing a number twice.
