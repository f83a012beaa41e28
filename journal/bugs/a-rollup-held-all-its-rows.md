# A rollup held all its rows

Found by the tester of queries, a model.

## How it showed

41 totals of 300,000 rows got 53200 under a limit of 16 MB. The plain `GROUP BY` worked.

## Cause

The list of the sets is joined to the rows with no condition. A hash join holds its right input, and without keys it could not spill.

## Fix

Once the right rows fill the operator's share, a join of a `VALUES` list with no condition holds the list instead, and streams the rows past it. Small inputs keep the order of their rows.
Rows that come from volatile expressions are still made once and held, as those of a `WITH` query are.

## Test

`limits/a_rollup_of_a_few_groups_needs_little_memory.py`, and `grouping_sets_of_many_rows_need_little_memory` in the session's tests.
