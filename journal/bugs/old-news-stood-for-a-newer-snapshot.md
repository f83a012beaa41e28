# A checker's old news stood for a newer snapshot

## Who found it

The tester of the commit path, a model.

## How it showed

Under PostgreSQL's READ COMMITTED, three acknowledged deposits of 1 left a balance of 2. One of them called a volatile routine, and the checker's stream was a moment behind.

## Cause

A checker that reports a changed row sends the row as of its own epoch. `prepare_rerun` kept that row for the second run. But the snapshot went on to that of the routine's statement, which was later. A commit between the two was neither read nor checked.

## Fix

The rows and the grant of such news are kept only if the snapshot is now exactly the news's epoch. Otherwise the second run reads and asks again.

## Tries and cost

That run costs two more round trips, only where a routine has gone ahead of the checker.

## Test

`tests/bugs/isolation/an_update_that_calls_a_routine_loses_no_update_at_read_committed.py`. `a_checker_that_lags_loses_no_deposit` forces the race.
