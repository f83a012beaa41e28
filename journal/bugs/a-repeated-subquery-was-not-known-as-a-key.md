# A repeated subquery was not known as a key

## How it showed

A query was rejected if it repeated a key with a subquery within a larger output or in `HAVING` (42803), or in the `ORDER BY` of `DISTINCT` or of an aggregate with `DISTINCT` (42P10).

## Cause

No two subqueries are equal. They were compared by their texts only as whole keys of `GROUP BY` or of a window.

## Fix

They are now compared so in all those places. A copy that needs an ungrouped column takes the key's value (`replace_copies` in `bind/key.rs`).
PostgreSQL computes it from some row of the group. That could differ under grouping sets or with a volatile function, so those cases are refused with 0A000.

## Tests

`queries/grouping::a_repeated_subquery_is_known_as_a_key` and `queries/grouping::keys_and_casts_that_postgresql_accepts_are_accepted` in `tests/stories`.

## Attempts to break it

A second review tried 13 queries with nested, cast, volatile and similar subqueries. None gave another answer than PostgreSQL's. One under grouping sets is refused, as before.

## Cost

Planning prints each subquery in an aggregate or in the outputs of `DISTINCT` once. That has not been measured.
