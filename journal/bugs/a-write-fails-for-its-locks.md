# A large write failed for the memory of its locks

## How it showed

Once [every row was locked](rows-beyond-a-limit-are-not-locked.md), an `UPDATE` or a `DELETE` got 53200 at about half as many rows as before. One was a `DELETE` of 2.6 million rows, at the default limit.

## Cause

Each lock takes about 350 bytes at its gateway, which counted against `statement_memory_limit`.

## Fix

The locks of many rows are left out of the statement's account. The rows still count, and bound the locks.

## Tests

`tests/bugs/locks/a_write_that_fits_does_not_fail_for_its_locks.py`.

## Attempts to break it

A second review set a limit of 16 MB, and wrote 8,000 to 24,000 rows by `UPDATE`, a change of keys, `DELETE … RETURNING`, `MERGE`, `ON CONFLICT`, a cascade and an insertion of children, with both kinds of `READ COMMITTED`.
All ran, as did `FOR UPDATE` of 40,000 rows. A rival found a sampled row locked, and all free after the rollback. An `INSERT` of 400,000 rows still got 53200.

The author's `DELETE` of 2.6 million rows ran with the fix, but on a busy machine [a checker lost its seat](millions-of-locks-unseat-a-checker.md).

## Cost

A large write can take two or three times `statement_memory_limit`. The gateway's own limit counts all of it, so a gateway with little memory may still refuse a write that it once ran.
