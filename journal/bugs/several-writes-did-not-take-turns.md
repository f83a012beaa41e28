# Several writes did not take turns

## How it showed

In a statement with writes in its `WITH`:

- All AFTER triggers for rows fired before any for the statement.
- A write drew all its numbers before its reader drew any.
- A key could be inserted although only a later write deleted it, where PostgreSQL fails with 23505.

## Cause

The statement's changes were gathered by table, with no record of which write had made them, and a `WITH` query that writes was always run whole.

## Fix

If a table has triggers, the statement notes each changed row and the end of each write. The queue of `foreign/turns.rs` follows that order.

A write is run as its rows are asked for, if its one reader is sure to ask for them all: a plain `INSERT`, or a client's query, with nothing but conditions and expressions between the two.
Under a join, a limit, an `UPDATE` or an upsert it is still run whole and first. PostgreSQL promises no order there either.

Uniqueness is also judged before each write that nobody reads, unless a write that has a reader is written above it. When PostgreSQL runs that one depends on its plan. See `execute/with_writes.rs`.

## Tests

`each_write_of_a_with_ends_with_its_own_statement_triggers.py` and `the_writes_of_a_with_come_in_postgresqls_order.py` in `tests/bugs/queries`, and `crates/sql/session/tests/scripts/several_writes.sql`.

## Attempts to break it

None yet.

## Cost

A statement with several writes and AFTER triggers checks its foreign keys twice. One whose unread write frees keys of a table that it has just written takes one more round trip.
