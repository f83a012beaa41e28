# A cursor locked rows that it had not fetched

## How it showed

Another worker's `SKIP LOCKED` passed over them. With a `LIMIT`, a row that the transaction then changed still counted, so too few were returned. A `WITH` query that was read twice locked all of its rows too.

## Cause

A lock may have its statement run again, so all rows were made and locked at once.

## Fix

The rows are made at once without locks, and each is locked when it is asked for. If one has changed by its fetch, they are made again at a newer snapshot. Under PostgreSQL's READ COMMITTED the cursor keeps
to the rows that it had found. At the other levels it goes on only if the query at the new snapshot agrees with all that was fetched.

## Tests

`a_cursor_locks_each_row_as_it_is_fetched_and_gives_it_as_it_is_then` and the two that follow it in `crates/sql/session/tests/lock_holders.rs`, and four reproductions in `tests/bugs/locks`.

## Attempts to break it

We tried it with six clients on the same rows. No update was lost. But the rows were still claimed as they were read, so cursors held each other up for seconds.
That is mended: see `cursors_that_take_the_same_rows_in_one_order_pass_them_on_without_delay`.

A second review had a rival update, delete and insert rows ahead of a cursor, in nine ways. PostgreSQL's `REPEATABLE READ` gave 40001 in all of them, and we in two: when an earlier query of the transaction had read the changed column,
and when a new row also came before one that had been fetched. Neither can be mended at this level. The rival must not wait for a row that is not locked, the cursor must not give a row as it no longer is,
and no snapshot has both that row and what the client has already seen.

## Cost

A round trip for each fetch, or two once the snapshot has moved, and the whole query again for a row that has changed. Rivals can now change the rows ahead of a cursor, so except at
PostgreSQL's READ COMMITTED its transaction can get 40001 where they used to wait. A cursor now takes its rows in its own order, as a client that locks them one by one does.
A statement that locks the same rows at once [has to give way](a-statement-kept-giving-way.md).
