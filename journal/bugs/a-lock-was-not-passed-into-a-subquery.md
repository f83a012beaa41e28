# A lock and its subquery met in the wrong place

## How it showed

`FOR UPDATE` outside a subquery with a `LIMIT`, or outside a sorted one with another `ORDER BY` and a `LIMIT`, locked only the rows that were returned. PostgreSQL locks those that the subquery gives.
A condition outside a locking subquery had all of its rows locked if it had a subquery of its own or a function of the user's, or was volatile.

## Cause

A lock was always put at the top of its own query. And [only the plainest conditions](a-subquery-locks-rows-that-are-not-wanted.md) were moved below it.

## Fix

The tables under a subquery's `LIMIT` are locked there. Those of a sorted subquery are locked before a second sort that has a `LIMIT`.
Any condition on the subquery's own columns goes below its lock, unless it has an `IN` or a correlated subquery. PostgreSQL leaves those above too.

## Tests

In `tests/stories`: `waits/joins_and_subqueries::a_condition_above_a_locking_subquery_locks_postgresqls_rows`, `waits/joins_and_subqueries::a_lock_outside_a_sorted_subquery_takes_all_its_rows` and `waits/joins_and_subqueries::a_lock_in_or_above_a_subquery_takes_postgresqls_rows`.

## Attempts to break it

A second review tried views with a `LIMIT` or an order beside a rival: in joins, cursors, loops, writes and a queue of jobs under load. The answers were PostgreSQL's. `SKIP LOCKED` above a view with a `LIMIT` is refused, as before.

## Cost

Such queries lock more rows, as in PostgreSQL. A row of a sorted subquery that a join rejects is not locked. There that depends on the plan: `tests/bugs/locks/a_lock_above_a_join_takes_all_rows_of_a_sorted_subquery.py` is open.
PostgreSQL took all 10,000 rows of such a subquery to return one, with a hash join and with a merge join. To do the same, the lock would have to go below the join.
But only a lock at the top of its query lets a cursor take its rows as they are fetched, and a changed row be tested again with its old partners. Both are promised, and this is not, so the lock stays where it is.

That was tried later, for queries without `LIMIT` or `SKIP LOCKED`. The reproduction held. But a cursor over such a join then took all three rows at its first fetch, where PostgreSQL and the present code take one. So it was undone.
