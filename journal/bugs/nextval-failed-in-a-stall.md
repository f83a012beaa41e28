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

None yet.

## Cost

At a gateway that is cut off, or in a longer stall, such a call waits for up to twelve seconds and then fails with 40001.
