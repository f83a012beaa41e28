# A late error waited for its locks to be freed

## Who found it

The tester of the promises, a model.

## How it showed

At a gateway that was cut off, a query failed after 2.2 s if its transaction held a lock.

## Cause

The read gave up after 1.95 s. Its error then waited 250 ms to hear that the locks were free.

## Fix

After such an error, the end of the block does that waiting. Outside a block, it waits for 10 ms.

## Tries and cost

Nothing else was tried. Outside a block, the client may hear of such a failure just before a distant checker has freed its locks.

## Test

`tests/bugs/outcomes/a_read_after_a_lock_fails_within_two_seconds.py`
