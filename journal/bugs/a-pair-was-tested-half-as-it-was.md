# A pair was tested half as it was

## Who found it

The fixer of transactions, a model, among variants of [a related bug](a-changed-row-got-a-new-partner-in-a-partition.md).

## How it showed

At PostgreSQL's READ COMMITTED, a join on `o.n = e.n` with `FOR UPDATE` waited for a rival that raised both numbers. It then left the pair out, though that fitted before and after.

## Cause

A lookup's filter was tested once with the left row as it was found, and once with the right. Each time the other row was as it is now.

## Fix

If the left row has changed, the scan leaves that test to the join, which makes it with both rows as they were found.

## Tries and cost

Nothing else was tried, and it costs nothing.

## Test

`tests/stories/waits/joins_and_subqueries.story::two_changed_rows_that_still_fit_stay_a_pair`
