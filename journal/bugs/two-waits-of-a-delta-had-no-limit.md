# Two waits of a delta had no limit

## Who found it

The tester of the record, a model.

## How it showed

After an update of a counter whose row was locked, a free advisory lock hung despite `lock_timeout`. So did the COMMIT of a load, which no cancel ended.

## Cause

Both passed `Wait::Forever`, and did not expect to queue for a delta's row.

## Fix

Both use the session's limits.

## Test

`tests/bugs/isolation/a_wait_after_a_delta_heeds_lock_timeout.py`, `tests/bugs/isolation/the_commit_of_a_load_that_waits_for_a_lock_can_be_stopped.py`.
