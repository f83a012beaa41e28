# A rewrite locked no rows

## How it showed

An `UPDATE` or a `DELETE` so large that it copies its table left its rows to `FOR UPDATE NOWAIT`, and one of the two transactions then failed. So did any later statement on a table that had been copied.

## Cause

The copy took another path than an ordinary write, and nothing on that path locked.

## Fix

It locks the rows that it changes as it goes. Beyond 262,144 it [takes the table](millions-of-locks-unseat-a-checker.md), so that it still needs little memory.
Once a table has been copied, by a rewrite, a load or a large transaction, a row of the copy is locked under its key in the original.

## Tests

`a_rewrite_locks_just_the_rows_that_it_changes` and the test after it in `crates/sql/session/tests/loads.rs`, and two reproductions in `tests/bugs/locks`.

## Attempts to break it

A second review made [the attempts on escalation](millions-of-locks-unseat-a-checker.md) with such a rewrite, and none broke it. On 95cb781 every one of those rivals passed it.
A rewrite that follows a query in its transaction fails with "snapshot too old" if the checkers change before it ends, as it did then.

## Cost

Up to 90 MB at the gateway. A rewrite now waits for the holders of its rows, and fails with 40001 if a checker that has its locks fails.
