# A promotion that failed had sealed the primary

Found by the tester of open leads, a model.

## How it showed

With one file of commits missing, neither cluster took commits after `promote`.

## Cause

The seal came before any look at the segments.

## Fix

`promote` first reads and checks all that the standby lacks. A standby that is far behind therefore reads those files twice.

## Test

`backup/a_promotion_that_cannot_succeed_leaves_the_primary_open.py`.
