# A lagging router hid a refilled journal

Found by a model, by reading, as what [the second fix of K3](a-refilled-journal-outlasted-its-witnesses.md) had left. What the first fix left was closed by [digests in the cuts](../every-witness-is-heard.md#digests-in-the-cuts).
It has been shown only in the routers' stories, since we cannot put a real process back with its memory.

## How it showed

One router of each shard got a commit's cut, but not its entry. Then the other routers froze, the journal was put back with its memory, and it filled that position again while the sequencer could not hear it.
Once the links were back, two stores had different rows for one epoch, and no alarm came.

## Cause

The lagging router's digest was from before the loss, so the journal had it too. The sequencer had the lost batch's digest, but the journal's reports had passed that position.

## Fix

If a tail's digest is older than what its cut covers, the journal's leader sends the sequencer its own digest of the last covered batch. The message is that of its reports, so no form has changed.

The first try did so only if the router also said that it lacked those entries. The story still raised no alarm, probably because the router had fetched them before its next tail.
The second overflowed on a nonsensical tail, which seed 52 of `nonsense` caught.

## What that left

The alarm comes too late for the lagging router's stores. In the story they still get the second history's row. Nor does it come if that message is lost too, and a cut passes the position first. It then waits for another router's tail.

To close both, a router would have to check each cut's entries against a digest before it merges them. Every message with a cut, and every answer to a fetch, would need a second form. That was built for version 10.

**We tried to do without new forms.** A router that had a cut before its entries took them only from its peer, and no longer from the journal. That mended the story as it then was, and failed in two ways:

- `a_router_that_lost_a_window_of_slices_can_still_serve_alone` stood still. A stalled router and the loss of its peer would stop a shard, which is far likelier than this bug.
- A second story still gave two stores different rows. There the router is cut off from the sequencer too, and gets the new entry first and then the cut, as it does for any commit.

That story shows that no rule of the router's own can work. The journal and the cut tell it just what they would have, had the new entry been the first. Only the peer and the sequencer know better.
So it would have to hear from one of them about every cut before it merges that, by the new forms above. The attempt was taken out, and the test has both stories.

## Cost

For a tail of a router that lags, the leader reads and hashes one batch more, and may send each replica of the sequencer a few bytes. No commit waits for it.

## Tests

`a_refilled_journal_is_noticed_although_the_routers_missed_its_lost_entries`, which has a mutant. `cluster/a_lagging_router_streams_nothing_of_a_refilled_journal.py` runs the two stories.
