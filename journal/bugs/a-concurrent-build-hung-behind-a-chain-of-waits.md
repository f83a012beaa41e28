# A concurrent build hung behind a chain of waits

Found by the tester of the late fixes, a model. 0.5.0 has it.

## How it showed

A migration held a session's advisory lock, and its `CREATE INDEX CONCURRENTLY` waited for a writer. The writer waited for a row, whose holder waited for the advisory lock. Nobody got an answer (S4).
Conversely, a writer that waited for an unrelated advisory lock was not waited for, so the build stopped all other writers, for up to 6.3 s (S5).

## Cause

The build polls for writers, which no search for deadlocks sees. So it left out a writer by that writer's own wait alone.

## Fix

A session without advisory locks holds nothing while it polls, so it now waits for such writers too. One that has some looks at who waits for whom, every 100 ms, and leaves out each writer whose chain of waits has an advisory lock. It then queues for the table, where deadlocks are found.
To ask only whether the chain ends at its own session would miss two migrations that each poll for the other's waiter. So beside a migration that holds an advisory lock, the needless stops remain.

## Tests

`a_concurrent_builds_deadlock_through_a_row_is_found.py` and `a_concurrent_build_blocks_no_writer_while_an_earlier_one_waits_for_an_advisory_lock.py`, in `tests/bugs/schema`.
