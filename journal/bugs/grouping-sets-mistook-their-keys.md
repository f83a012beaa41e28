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

`queries/grouping::a_rollup_tells_a_column_from_its_cast`, `queries/grouping::a_rollup_makes_a_subquery_that_is_its_key_null` and `queries/grouping::grouping_knows_a_key_however_it_is_used` in `tests/stories`.

2,198 queries were compared once with PostgreSQL 15. None that it runs was rejected, 4 were refused, and 157 that it rejects were run. 29 differed because of what its planner does:
it merges two casts in a row, as in `v::text::varchar`, and so misses a key, and it drops an `ORDER BY` on a key that it takes for a constant.

## Attempts to break it

A second review compared 11,000 queries with PostgreSQL 15 and 782cca0b, with windows, domains, collations, `USING` and views. These are now mended (`queries/grouping::grouping_knows_a_key_in_a_window_and_behind_two_casts`):

- A window that was ordered or partitioned by a key with a subquery computed its own copy, and so ranked the total wrongly. One that was ordered by a key with `COLLATE` missed that key.
- Two casts in a row between `text` and `varchar` now count as one, as in PostgreSQL.
- The refusal hit subqueries that read other tables, columns or rows than the output. It now needs all of those to be alike.

They also found [a fault of `USING`](a-join-showed-the-wrong-column-of-using.md).

The answers that still differ are those where PostgreSQL 15's planner loses track of a key as it simplifies. It then shows the value of whichever row it read last in a total, takes two keys for one,
or leaves out a sort. We give the answer that the query asks for.

The 157 used a column although only its cast is a key, which has [its own page](grouping-by-a-cast-grouped-its-column.md). So have the queries that [repeat a subquery](a-repeated-subquery-was-not-known-as-a-key.md).

## Cost

Planning a query with `GROUP BY` prints each subquery of its outputs and keys once. That has not been measured.
