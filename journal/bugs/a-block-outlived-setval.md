# A block of a sequence outlived setval

## How it showed

After `setval`, a thread wound the sequence back into its old block, and numbers were given twice. An open transaction went on drawing
from the old block.

## Cause

A thread gave the rest of its block back if the stored position was at the block's end, which it can reach again after `setval`. A block
was compared only with the schema of the transaction that drew from it.

## Fix

The position has a *turn*, which rises whenever it moves, and a rest is given back only at the block's own turn. `setval` recalls the
blocks up to its turn from every thread of every gateway before it returns. If a gateway is silent, it waits until [that one can no longer overlook it](setval-waited-for-a-frozen-gateway.md).

## Tests

In `crates/sql/session/tests/sequences.rs`: `an_old_block_is_not_given_back_to_a_sequence_that_was_set`, `setval_counts_at_once_for_an_open_transaction`, `setval_outwaits_the_blocks_of_a_silent_gateway`.
In `tests/bugs/outcomes`: `a_sequence_gives_no_number_twice_after_setval`, `a_spent_block_does_not_set_its_sequence_back`, `setval_counts_at_once`.

## Attempts to break it

A second engineer, who did not write the fix, froze a gateway that held a block in an open transaction, shortly and long before `setval`, and ran `scripts/fuzz-outcomes`
(300,000 numbers in 310 eras). No old number came. By reading: a `setval` that is cancelled between its commit and its recall leaves blocks in use only until
their gateways hear of that commit, and has not been reported done.

## Cost

The stored position has three more cells, and there is a new question between gateways. `setval` of a sequence that has ever been busy
asks all gateways. It takes 0.7 s if one is silent and the sequence was busy within the last minute.
