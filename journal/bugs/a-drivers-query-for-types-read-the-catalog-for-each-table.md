# A driver's query for types read the catalog for each table

## How it showed

asyncpg looks up each array or composite type that a connection meets. With 100 tables that took 0.23 s, and on full cores it starved.

## Cause

The query joins a few types with a subquery over all of `pg_type`. Two of that one's columns each join `pg_attribute` and `pg_class`, for a table's row type. They were computed before the join, so for every table.
Any view with a subquery in a column had the same cost, if it was joined by something other than a key.

## Fix

In a query that neither writes nor locks, such a column is computed after an inner join that does not read it. The lookup takes 4 ms.
PostgreSQL always does that. We do it only where the other inputs seem to have a hundred rows at most, since a join that multiplies rows would multiply the subquery's runs. Outer joins are as they were.

The test is `a_subquery_in_a_joined_view_runs_only_for_the_rows_that_the_join_keeps`.
