# nextval failed in a stall that its block would have outlasted

## How it showed

With the sequencers frozen for three seconds, `nextval` got 40001 in an open transaction, and so did a long statement that drew numbers. Before [the quicker recall of blocks](setval-waited-for-a-frozen-gateway.md), both went on.

## Cause

A call now asks for a snapshot before it draws from a block that it can no longer trust. It gave up after two seconds, as a short read does.

## Fix

If the block is alive when the call begins, it keeps asking for ten seconds. A statement whose own snapshot has yet to come gives up as soon as it always did.

## Tests

`nextval_outlasts_a_stall_while_its_block_lives.py` in `tests/bugs/outcomes`.

## Attempts to break it

A second review froze a gateway in the middle of such a wait, called `setval` elsewhere, drew the number that its block held next, and woke it. In three runs of three it left the block and drew a new number.
`statement_timeout` ended the wait on time. A lone `SELECT nextval` failed within two seconds, and one in a transaction within eleven.
So a `SELECT` that only draws a number can wait for longer than a read may. It counts as a write, as it does in a read-only transaction.

## Cost

At a gateway that is cut off, or in a longer stall, such a call waits for up to twelve seconds and then fails with 40001.
