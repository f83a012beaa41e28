# A sort by the key locked too few rows

## How it showed

`SELECT … FROM (SELECT … FOR UPDATE) x ORDER BY key LIMIT n` locked only the rows that it returned. PostgreSQL locks all those of the subquery.

## Cause

The wish for the primary key's order was passed below the lock, so the sort was left out and the limit stopped the locking.

## Fix

No wish for an order is passed below a lock.

## Tests

`waits/joins_and_subqueries::a_sort_outside_a_locking_subquery_locks_all_its_rows` in `tests/stories`.

## Attempts to break it

A second review compared 20 job queues and sorted subqueries with PostgreSQL. Three lock more than before, and as many as there. The usual forms, with the `LIMIT` beside the lock, lock what they did.
One locked fewer than PostgreSQL, with `FOR UPDATE` and `LIMIT` outside a sorted subquery. That [has been mended](a-lock-was-not-passed-into-a-subquery.md).

## Cost

Such a query reads and locks all the rows of its subquery, as in PostgreSQL. To lock fewer, put the `ORDER BY` and the `LIMIT` inside.
