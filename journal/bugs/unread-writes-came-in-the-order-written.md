# Unread writes came in the order written

## How it showed

The writes of a `WITH` that nobody reads drew other numbers than in PostgreSQL. If two updated one row, the other one won.

## Cause

We ran them first to last. PostgreSQL promises no order, but runs them last to first.

## Fix

So do we.

## Tests

`tests/stories/writes/writes_in_with.story::the_unread_writes_of_a_with_come_last_first`. Its case came unchanged from `writes/writes_in_with::the_writes_of_a_with_come_in_postgresqls_order`.

## Attempts to break it

A second review compared 231 statements of several writes with PostgreSQL 15 and 782cca0b, with foreign keys, and with and without triggers. Whatever PostgreSQL ran left the same rows. One that fails there with 23505 now fails with 21000.

All AFTER triggers for rows still fired before any for the statement. That was [mended later](several-writes-did-not-take-turns.md).

## Cost

None.
