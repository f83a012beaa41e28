# A statement that had waited took other rows than PostgreSQL's

Both forms were known from [testing the recheck](../testing-the-recheck.md), and had been documented as differences. They need PostgreSQL's READ COMMITTED.

## How it showed

- An `UPDATE` or a `DELETE` whose matches came from a `UNION ALL`, `< ANY` or the like started afresh after a wait, and changed rows that had been inserted meanwhile (S2).
- A locking query of a barrier view or a sorted view picked its rows by their values from before the wait (S2).

## Cause

A recheck keeps a row's partners, and cannot look for new ones. Where PostgreSQL may, the statement started afresh. And a lock went inside such a view only below a join.

## Fix

A client's `UPDATE` or `DELETE` now remembers the rows that it has found, all of which it holds by then. Its next run reads its own table as it is now and all else as at first, and takes only those rows.
A locking query that wants all of its rows, and a routine's statement, have since been given the same treatment, in `locking/matching_again.rs`.

A lock that may wait now also goes inside the view below a sort, or below a condition with a subquery. `SKIP LOCKED` and `NOWAIT` meet no changed row, and so still lock only what they return.

## Cost and what is left

`ORDER BY … LIMIT 1 FOR UPDATE` over such a view locks all of its rows that pass the conditions, as in PostgreSQL.

These still start afresh, which gives a serial order but may find new rows: a `MERGE`, a loop, a cursor, a query with a `LIMIT`, a statement with several writes or locks, and one that changes row by row.
The method needs all the found rows to be held, or one whose key changes between the two runs is lost, which is worse. These have not locked all that they have found, and to do so would hold rows that PostgreSQL leaves free.
So does a statement whose rival rolls its copy of the table back. `tests/stories/waits/joins_and_subqueries.story` has a marked story for the first kind.

## Tests

The two stories before that one, and two mutants.
