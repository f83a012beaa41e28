# A subquery locked rows that were not wanted of it

## How it showed

`SELECT * FROM (SELECT * FROM t FOR UPDATE) x WHERE id = 1` locked the whole table, as did such a query of a view that locks. `EXISTS (SELECT … FOR UPDATE)` locked every match. `SKIP LOCKED` then passed over those rows.

## Cause

The optimizer moved no condition below a lock, and `EXISTS` did not say that it wants one row.

## Fix

A condition on the subquery's own columns goes below its lock, unless it is volatile or has a subquery. A join's condition stays above, so that the subquery keeps its order of locking. `EXISTS` locks one row at a time.

## Tests

`a_subquery_locks_only_the_rows_that_are_wanted_of_it` in `crates/sql/session/tests/lock_holders.rs`.

## Attempts to break it

A second review compared the answers and the locked rows of 38 queries with PostgreSQL's, and the answers of eight more beside a rival, with both kinds of `READ COMMITTED`.
They had limits, offsets, outer and lateral joins, windows, a view, `WITH`, `EXISTS` and writes. No answer differed. A condition that has a subquery, or a volatile one inside `EXISTS`, locks more rows than PostgreSQL.
One above a lock that has a `LIMIT` under it locks fewer, though all that it returns. Such conditions [have been mended](a-lock-was-not-passed-into-a-subquery.md).

## Cost

None.
