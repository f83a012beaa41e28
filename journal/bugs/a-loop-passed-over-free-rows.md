# A loop passed over free rows

## How it showed

A `FOR` loop over `SKIP LOCKED` left out a row that nobody held, because somebody had updated it during an earlier round.

## Cause

`SKIP LOCKED` passes over a row that has changed since its statement's snapshot. That is a moment ago for a query, but not for a loop that [locks its rows one by one](a-loop-locked-its-rows-too-soon.md).

## Fix

A loop with `SKIP LOCKED` that cannot end early takes its rows at once again. Under PostgreSQL's READ COMMITTED, a loop now [tests a changed row again](a-loop-did-not-test-a-changed-row-again.md) instead.

## Tests

`a_loop_with_skip_locked_misses_no_free_row.py` in `tests/bugs/locks`.

## Attempts to break it

A second review ran eight shapes of loop at either level, with `FOR SHARE`, subqueries, `WITH`, `LIMIT`, a join and `EXECUTE`. None missed a row.
In seven a rival's update of a later row waited, as it does not in PostgreSQL: that is the cost below. Four workers did each of 300 jobs once, with and without `LIMIT`.

## Cost

Such a loop holds rows that PostgreSQL has yet to lock, so a second worker finds none unless the first has a `LIMIT`.
