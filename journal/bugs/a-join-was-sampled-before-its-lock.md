# A join was sampled before its lock

## Who found it

A tester, a model.

## How it showed

Under PostgreSQL's READ COMMITTED, an `UPDATE … FROM` that had waited for an `ALTER TABLE` got 40001.

## Cause

The planner sampled the joined tables before the statement had its table locks. That counted as a use of their definitions, which the snapshot then could not move past.

## Fix

The locks come first, and then the samples.

## Tries and cost

Nothing else was tried, and there is no cost.

## Test

`tests/stories/waits/rechecked_rows.story::a_join_that_waited_for_a_change_of_its_table_goes_on`.
