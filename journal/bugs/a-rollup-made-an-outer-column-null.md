# A rollup made an outer column NULL

## How it showed

A subquery with `GROUP BY ROLLUP (o.n::bigint)`, where `o.n` is a narrower integer of the query around it, showed `o.n` as NULL in its total. A HAVING on `o.n` lost that row.

## Cause

Grouping sets make a key NULL wherever it is written. A cast to a wider integer left no trace in the expression, so `o.n` looked like the key.

## Fix

In a query with grouping sets, widening an outer query's value leaves a trace. Comparisons and arithmetic on integers of two widths leave none, since PostgreSQL needs no cast there.

## Tests

`tests/bugs/queries/a_rollup_leaves_a_widened_outer_column_as_it_is.py`. Also, 234 such subqueries were compared once with PostgreSQL 15: 43 differed before the fix, and none after.

## Attempts to break it

None yet.

## Cost

None.
