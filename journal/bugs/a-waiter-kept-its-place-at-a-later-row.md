# A waiter kept its place at a later row, and stalled its rivals for 0.8 s

Found by a model, when `edits_that_first_bump_one_row_come_to_take_turns` failed under [another fix](barely-later-journals-were-dropped-in-silence.md).

## How it showed

Eight clients bump a cart and then edit its lines. Just after the gateway had learned that they should take turns at the cart, nothing committed for 0.8 s.
That always happened once in the test, within its limit. With slightly slower commits it happened twice: 2.9 s in all, against 1.1 s with plain locks.

## Cause

A statement that ran again now queued for the cart first, and was still in the queue of its line. The cart's holder waited behind it there.
It gave up that place only at its next question, and one of a crowd that holds nothing asks after 0.8 s.

## Fix

It leaves its other queues before it waits for the cart.

## Cost

Such a statement loses its place at once, where it lost it later.

## Test

The one above, unchanged.
