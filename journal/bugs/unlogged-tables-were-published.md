# Unlogged tables were published

## How it showed

`FOR ALL TABLES` listed and sent unlogged tables. To drop one from a publication that lacked it gave 22023 for 42704. A sequence changed between logged and unlogged with its owner.

## Cause

Only a publication that named a table asked whether that was unlogged, and asked even for a drop. A sequence that a table owned had no such option of its own.

## Fix

The catalogs and the stream ask `Publication::sends`. Writers still treat the table as published, so a stream never meets a write that it could not send.
A sequence gets the option from the table that makes it, and with that table's `SET LOGGED` or `SET UNLOGGED`.

## Tests

`tests/stories/sequences/sequences.story::unlogged_tables_and_sequences_are_shown_as_in_postgresql` and `tests/bugs/feed/an_unlogged_table_is_not_sent.py`.

## Attempts to break it

A second review compared the stream with PostgreSQL's around `SET LOGGED` and `SET UNLOGGED`, with savepoints, truncations, rewrites and drops. Every change that PostgreSQL sends was sent.
The only others were rows that a transaction wrote before its own `SET LOGGED`. Backups do not ask `sends`.

## Cost

A subscriber no longer gets an unlogged table's rows, as from PostgreSQL. It may still get those that a transaction wrote before it went on to alter the table.
The `serial` of an unlogged table that an unreleased build made shows as logged.
