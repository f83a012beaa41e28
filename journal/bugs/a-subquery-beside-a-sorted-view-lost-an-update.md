# A subquery beside a sorted view lost an update

## Who found it

The tester of the fixes of waiting joins, a model.

## How it showed

A function or `LATERAL` subquery beside a locked view with `ORDER BY` or a barrier computed from the old row, and 90 was stored for 1,090.

## Cause

PostgreSQL locks inside such a view, and joins the new row. The second test of pairs kept the old partner.

## Fix

The change that caused it was [undone](../the-fix-of-waiting-joins-that-was-undone.md).

## Test

`tests/stories/waits/joins_and_subqueries.story::a_lateral_subquery_beside_a_sorted_or_barrier_view_computes_from_the_locked_row`.
