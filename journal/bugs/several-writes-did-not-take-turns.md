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

`writes/writes_in_with::each_write_of_a_with_ends_with_its_own_statement_triggers` and `writes/writes_in_with::the_writes_of_a_with_come_in_postgresqls_order` in `tests/stories`, and `tests/stories/writes/several_writes.story`.

## Attempts to break it

A second review tried 10,000 random statements with triggers and keys against PostgreSQL, portals with row limits, routines that stop at the first row, and moves of rows between tables
beside rivals at two gateways, at each isolation level. No write was lost or made twice, and nothing differed that had agreed before.

What still differs is what PostgreSQL's documentation calls unpredictable. It gives no order to the writes of a `WITH`, so none to the numbers that they draw under a join, a limit, an `UPDATE` or an upsert,
nor to a key that one frees and another takes. Nor does it say which of two changes of one row is made, or whether the other draws a number.

## Cost

A statement with several writes and AFTER triggers checks its foreign keys twice. One whose unread write frees keys of a table that it has just written takes one more round trip.
