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

Its author ran the 22 cases of the earlier page again, and six kinds of statement beside holders of rows, sharers and inserts. It has had no second reader.

## Cost

That 40001, where PostgreSQL answers from a snapshot that hides what was done under the lock. A routine's fresh starts all count for the client's statement.
