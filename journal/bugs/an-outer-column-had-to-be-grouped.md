# An outer column had to be grouped

## How it showed

A subquery with `GROUP BY o.n::bigint`, where `o` is of the query around it, failed with 42803 if it also used `o.n`.

## Cause

[The new rule for widened columns](rare-statements-were-misjudged.md) was applied to every column. One of an outer query is a constant to the subquery.

## Fix

It applies only to the query's own columns.

## Tests

`tests/stories/queries/grouping.story::a_subquery_groups_by_a_widened_outer_column`.

## Attempts to break it

A second review compared some 240 subqueries with PostgreSQL 15. None was refused wrongly. Some that PostgreSQL rejects with 42803 were run, if they group by a widened column or sum. [A later fix](grouping-sets-mistook-their-keys.md) rejects arithmetic on the narrower column.

Under `ROLLUP`, a widened outer column gave a wrong answer, as it did on 18dfe327. [That is fixed too](a-rollup-made-an-outer-column-null.md).

## Cost

None.
