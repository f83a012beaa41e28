# A locking cursor sorted its rows anew

## How it showed

Under PostgreSQL's READ COMMITTED, a cursor with `ORDER BY n FOR UPDATE` gave a row in the place of its new `n`, which a rival had set meanwhile. PostgreSQL gives it where it was found.
It took a change of any primary key in the table, or a change of schema if the query called a stable routine.

## Cause

A cursor makes its rows again when one has changed. After such a change it [cannot read as it did at first](any-change-of-schema-let-new-rows-in.md), so its sort saw the new values.

## Fix

The rows that a cursor has found keep their places, however they are made again. One with a `LIMIT` reads on until it has met them all, since a changed row may now come far later.
A row that was deleted and inserted again has no claim to its place. A row whose own primary key has changed was [followed only later](a-locking-cursor-lost-a-moved-row.md).

## Tests

`cursors/locking_cursors::a_locking_cursor_keeps_its_order_beside_moves_and_migrations` and `cursors/locking_cursors::a_locking_cursor_keeps_its_order_with_a_limit_or_a_join` in `tests/stories`.

## Attempts to break it

A second review compared 201 cursors with PostgreSQL 15: with limits, offsets, joins and a stable routine, beside updates, deletes, inserts, key moves and migrations. 60 differed before the fix and 29 after it, and none that had agreed.
All 29 followed a key's move. The moved row was left out, or a row that was deleted and inserted again was given after the others. [A later fix](a-locking-cursor-lost-a-moved-row.md) follows moved rows. Portals were not tried.

## Cost

After such a change, a cursor with a `LIMIT` reads its query to the end if one of its rows has gone. It keeps no more rows for that.
Any such cursor keeps its first snapshot in use, and asks the checkers which rows were deleted each time it makes them again.
