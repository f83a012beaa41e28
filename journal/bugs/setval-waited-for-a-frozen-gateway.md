# setval waited ten seconds for a frozen gateway

## How it showed

`setval` and `ALTER SEQUENCE` of a busy sequence took ten seconds while another gateway was frozen. That should interrupt nobody for a second.

## Cause

A gateway that does not answer [the recall of its blocks](a-block-outlived-setval.md) could draw from them for as long as they lived, so that time had to be waited out.

## Fix

Blocks live as long as before, but a thread draws from one only within 400 ms of asking for a snapshot, whose schema shows any `setval` by then. A transaction's own snapshot counts, and a busy thread asks in the background if it has none from the last 200 ms.
After a longer silence, the call asks for itself. So a recall gives the gateways 200 ms to answer, and otherwise waits 450 ms more. Before that wait, `ALTER SEQUENCE` commits the same change of schema that `setval` does.
The rule is in `execute/sequence/recall.rs`. As before, it takes clocks that run at about the same rate, and need not agree.

## Tests

`setval_waits_for_no_frozen_gateway.py` in `tests/bugs/outcomes`, and `a_gateway_that_hears_of_no_recall_draws_no_more_from_its_block` in `crates/sql/session/tests/sequences.rs`.
`setval_outwaits_the_blocks_of_a_silent_gateway` asked for the ten seconds, and now asks for more than those 400 ms and less than a second.

## Attempts to break it

A second review made 78 changes (`setval`, `RESTART`, new steps, rollbacks) while up to three of four gateways were frozen, and woken at random moments. Nine clients drew 160,000 numbers meanwhile,
in fresh, old and imported snapshots. None came twice, none came from a block that had been recalled, and no call failed. Six clients that drew without pause did not slow `setval`.
But [a stall of two seconds now failed `nextval`](nextval-failed-in-a-stall.md). Cut links were not tried, only frozen processes and the lost recalls of the test above.

That review also checked the changed test. Its lower bound is still the time for which a silent gateway may draw, and the upper one is new. Its clock is simulated, so load cannot fail it.

A third review stopped a gateway's clock while it was frozen, as in a paused virtual machine. **A transaction that was already open there drew a number that another had drawn since the `setval` or `RESTART`,**
if it called `nextval` before the recall had reached its gateway. So did one on 782cca0b. New transactions never did, nor did any while the clock ran.
That broke the promise that no answer depends on a clock, and has [a page of its own](a-stopped-clock-repeated-a-number.md).

## Cost

A `nextval` that follows a silence of 400 ms on its thread, in an old transaction or at a tentative snapshot, waits for a snapshot, and so does every one while snapshots take longer than that,
which would make a load crawl. During a failover of the sequencer, `nextval` may wait for its end. Drawing three million numbers in one statement took about a tenth more processor time.
An `ALTER SEQUENCE` that a gateway does not answer in time voids the blocks of all sequences, which leaves gaps.
