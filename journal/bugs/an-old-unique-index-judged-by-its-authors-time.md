# An old unique index judged by its author's time

Found by a tester of the fixes, a model.

## How it showed

A unique index from 0.4.0 whose function calls `now()` admitted duplicates after the upgrade.

## Cause

Its entries are computed at the time when it was made, so that a delete finds them. Only a new such index was refused.

## Fix

A write also computes the row's keys at the present time. If it has keys then that its entry would lack, it fails with 0A000. This is a refusal: PostgreSQL takes the first such row. Entries of the write's own time could not be found again.

Cost: with a predicate such as `since <= now()`, most new rows are refused until the index is replaced. Old duplicates stay. With `ends >= now()`, a row that has ended still has its entry.

## Test

`backup/an_old_unique_index_that_asks_for_the_time_admits_no_duplicate.py`. It has no mutant, since only 0.4.0 can make such an index.
