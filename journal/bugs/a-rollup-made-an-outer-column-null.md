# A rollup made an outer column NULL

## How it showed

A subquery with `GROUP BY ROLLUP (o.n::bigint)`, where `o.n` is a narrower integer of the query around it, showed `o.n` as NULL in its total. A HAVING on `o.n` lost that row.

## Cause

Grouping sets make a key NULL wherever it is written. A cast to a wider integer left no trace in the expression, so `o.n` looked like the key.

## Fix

In a query with grouping sets, widening an outer query's value leaves a trace. Comparisons and arithmetic on integers of two widths leave none, since PostgreSQL needs no cast there.

## Tests

`tests/stories/queries/grouping.story::a_rollup_leaves_a_widened_outer_column_as_it_is`. Also, 234 such subqueries were compared once with PostgreSQL 15: 43 differed before the fix, and none after.

## Attempts to break it

A second review tried 156 subqueries beside PostgreSQL 15: casts, mixed arithmetic, `COALESCE`, `CASE`, `IN`, rows, arrays, aggregates and windows. Before the fix 26 differed, and after it 8, none of them new.
Five are `GROUPING` of an outer value, which fails with 0A000 and not 42803.

**[Fixed since](grouping-sets-mistook-their-keys.md):** the other three. A key that is a subquery on the outer row, written again in the select list, was not NULL in the total (`tests/stories/queries/grouping.story::a_rollup_makes_a_subquery_that_is_its_key_null`).

**Fixed with it:** a second review found the same fault, before and after the fix, for a query's own column in `ROLLUP (n, n::bigint)`, and for `varchar` cast to `text`, of an own or an outer column
(`tests/stories/queries/grouping.story::a_rollup_tells_a_column_from_its_cast`). Also, `SELECT n … GROUP BY ROLLUP (n::bigint)` was accepted, where PostgreSQL fails with 42803.

## Cost

None.
