# An outer column had to be grouped

## How it showed

A subquery with `GROUP BY o.n::bigint`, where `o` is of the query around it, failed with 42803 if it also used `o.n`.

## Cause

[The new rule for widened columns](rare-statements-were-misjudged.md) was applied to every column. One of an outer query is a constant to the subquery.

## Fix

It applies only to the query's own columns.

## Tests

`tests/bugs/queries/a_subquery_groups_by_a_widened_outer_column.py`.

## Attempts to break it

None yet.

## Cost

None.
