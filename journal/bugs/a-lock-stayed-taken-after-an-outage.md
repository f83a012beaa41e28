# A lock stayed taken after an outage

## Who found it

The tester that kept a record, a model.

## How it showed

`pg_advisory_unlock` returned true during an outage of 3 s, and the lock stayed taken for 12 s after it, with no holder. A session that ended meanwhile left its locks likewise. 0.4.0 does the same.

## Cause

A session forgot a lock whether or not the removal of its row had succeeded, and left the row to lapse. A failed taking did the same in a second place.

## Fix

Both places now go through `remove_rows`, which keeps such keys as leftovers. The gateway tries to remove them every 50 ms, for as long as it meets timeouts, and otherwise until they would have lapsed.
That runs beside the session, which may take the lock again. So a taking first strikes the key from the leftovers, and the removal looks at them after it has its snapshot. If both then write, they conflict.

## Test

`tests/bugs/locks/a_lock_that_is_unlocked_during_an_outage_is_free_after_it.py`. In `advisory_locks.rs`, one test has the outage, and one holds the removal up at each of its steps while the lock is taken again. That has a mutant, which its first version missed: left to run, the removal always came first.

## Cost

Nothing without a failure.
