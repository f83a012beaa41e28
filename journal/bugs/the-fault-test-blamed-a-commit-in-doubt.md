# The fault test blamed a commit that was rightly in doubt

## How it showed

`no_promise_is_broken_while_machines_fail` failed in 3 of 19 runs with "BROKEN: HonestErrors".

## Cause

The test was wrong. A transaction that has only locked confirms its locks through a journal, so its `COMMIT` may end in 40003, as [any commit may](../../docs/promises.md). The recorder took it for a read.

## Fix

That one call is recorded as in doubt, and only for 40003. A transaction that has only read is judged as before.

## Tests

`tests/bugs/tests/the_fault_test_allows_40003_for_a_commit_that_only_locked.py`, which forces the race.

## Attempts to break it

A second review found it as strict as it may be. Only `Call::Watch` uses the new call, and it always has a lock. Only 40003 at its `COMMIT` is let
through: any other code, and 40003 at an earlier statement, is still blamed. The five other callers of `finish` take no lock. A watch is judged only if it committed, as before.

## Cost

None.
