# A loop's fresh starts shared one bound

## Who found it

A reviewer of an earlier fix, a model.

## How it showed

Under PostgreSQL's READ COMMITTED, a routine got 40001 once 128 of its statements had each waited for a row, and then taken its holder's advisory lock.

## Cause

Each of them had the client's whole statement start afresh.

## Fix

Only the routine's statement starts afresh, with a bound of its own.

## Tries and cost

One statement beside an endless stream of such rows still fails. To spare it, the gateway would have to know that nothing was done under a lock, and checkers do not record that.

## Test

`tests/bugs/locks/a_loop_that_waits_for_many_rows_and_takes_their_advisory_locks_succeeds.py`.
