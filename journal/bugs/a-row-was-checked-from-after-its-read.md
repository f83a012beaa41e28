# A row was checked from a later snapshot than that of its read

## Who found it

The tester of the commit path, a model.

## How it showed

Under PostgreSQL's READ COMMITTED, `UPDATE … RETURNING f(id)` overwrote a rival's update when a checker was killed meanwhile.

## Cause

Two faults met. A checker that had just taken over granted the lock before it had read the row's last changes. And the row was written during the routine's statement, so its base was that later snapshot, and the commit did not look further back.

## Fix

Either of these is enough:

- To lock a row for writing gives it a base of its own, at the snapshot of the lock. So whichever path writes it later, the commit checks it from there.
- A checker answers no lock request for keys that it has gained until its stream has reached their generation's first epoch.

## Tries and cost

A required read for each lock was considered and not built: a rollback to a routine's savepoint, and staging, both edit the read set. The list of what a transaction relies on is already undone in step with its locks.

The checker first told such a request to ask again. That flooded a slow checker, and failed `a_checker_that_is_behind_is_heard_all_the_same`, so it now holds the request.

At that level each written row costs one more key in memory. After a change of checkers, lock requests wait as commits already did. No format changes.

## Test

`tests/bugs/isolation/an_update_at_read_committed_loses_no_update_when_a_checker_is_killed.py`.
`a_new_checker_that_lags_loses_no_deposit` forces the race. It missed the mutant while one checker had all keys, since the lost lock of the table then failed the commit.

A lead said that the holder of an advisory lock might read stale rows after such a takeover. `a_new_checkers_advisory_lock_shows_what_was_done_under_it` finds none.
