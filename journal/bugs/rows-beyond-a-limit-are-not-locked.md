# Rows beyond the first 16,384 were not locked

## How it showed

`FOR UPDATE` returned them, `SKIP LOCKED` gave them to a second worker, and both committed.

## Cause

The limit dated from when a lock was a hint, and dropped the rest without a word.

## Fix

Every row is locked, 16,384 to a message. The locks of writes are bounded by the write set, and `FOR UPDATE` fails with 54000 beyond two million. A checker gives many locks
back over several turns. A write [escalates to its table](millions-of-locks-unseat-a-checker.md) only beyond two million, since `SKIP LOCKED` then passes over free rows.

## Tests

`every_row_is_locked_however_many_there_are` in `crates/sql/session/tests/lock_holders.rs`, `many_locks_are_given_back_over_several_turns` among the stories of the checker, and two reproductions in `tests/bugs/locks`.

## Attempts to break it

A second engineer, who did not write the fix, compared large writes with the release before. The last row of 400,000 was locked. But [the locks used up the statement's memory](a-write-fails-for-its-locks.md).
And [a rewrite locked no rows](a-rewrite-locks-no-rows.md).

## Cost

A large `UPDATE` or `DELETE` takes a round trip for each 16,384 rows, and memory for each lock at its gateway and its checker. In one run on a busy machine, an `UPDATE` of a million rows took 5.4 s, and 3.4 s before.
