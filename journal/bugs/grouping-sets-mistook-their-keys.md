# Grouping sets mistook their keys

## How it showed

`GROUP BY ROLLUP (n, n::bigint)` showed a value in the subtotal where NULL belongs, and so did `varchar` beside its cast to `text`. A subquery that was both a key and an output kept its value in the total.
A plain `GROUP BY` rejected such a subquery with 42803 if it used the query's columns.

## Cause

A cast that changes no value left no trace, so a column looked like its cast. And no two subqueries were ever equal.

## Fix

`bind/key.rs` now says which expressions are keys.

- Under grouping sets, each such cast leaves a mark wherever PostgreSQL has one, written or not. `WHERE` and the arguments of aggregates get none.
- A key with a subquery is the first output that is written like it. If an output only resembles it, as `(SELECT n)` does `(SELECT o.n)`, grouping sets are refused with 0A000.
- To use a narrower integer than the key, alone or in arithmetic, fails with 42803. For other types, and in stored views, the column still counts as its cast if only that is a key.

## Tests

`a_rollup_tells_a_column_from_its_cast.py`, `a_rollup_makes_a_subquery_that_is_its_key_null.py` and `grouping_knows_a_key_however_it_is_used.py` in `tests/bugs/queries`.

2,198 queries were compared once with PostgreSQL 15. None that it runs was rejected, 4 were refused, and 157 that it rejects were run. 29 differed because of what its planner does:
it merges two casts in a row, as in `v::text::varchar`, and so misses a key, and it drops an `ORDER BY` on a key that it takes for a constant.

## Attempts to break it

None yet.

## Cost

Planning a query with `GROUP BY` prints each subquery of its outputs and keys once. That has not been measured.
