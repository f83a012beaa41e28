# A lock that timed out waited for its cleanup

## Who found it

The tester that kept a record, a model.

## How it showed

With the journals paused, `pg_advisory_lock` got its 57014 two to five seconds after `statement_timeout`. 0.4.0 held in two runs, so this came with one of our fixes.

## Cause

Before the error was sent, the session waited for the commit that removes the row which it might have written. No timeout ended that wait.

## Fix

After an error, the session waits for that removal only as long as for the release of its row locks. The gateway [finishes the rest](a-lock-stayed-taken-after-an-outage.md).

## Test

`tests/bugs/locks/a_try_for_an_advisory_lock_heeds_its_timeout_in_an_outage.py`.
