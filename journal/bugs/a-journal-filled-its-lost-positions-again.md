# A journal filled its lost positions again, and nobody noticed

Found by the author of [the alarm](../a-second-history.md), a model, by reading (K3). It was first reproduced for this fix, in the routers' stories. It has not been shown on real processes, which we cannot put back with their memory.

## How it showed

A journal's replicas were put back with their memory, by one commit. Their leader went on in its term, and put other entries at the lost indexes. No alarm came, so a replay would have given a lagging store other rows than its peers have.

## Cause

A position was only an index and a term. A router showed its own once a second, and by then the log had grown past it.

## Fix

Each slice names the digest of its last batch, and the digest that its session sent before. A router that has another takes nothing, and opens a new session.
Each tail shows the digest of the last batch that the router knows to be committed. A leader that has another batch there says that it has forgotten.
A digest is a hash of the stored batch, so no log has changed, and any later leader can compare it. Both messages wait for cluster version 9.

The first try had only the digest in the tail. The test still failed: the second history's slices replaced the router's proof before it was shown.

## What is left

Only routers keep digests, in memory. If all that had the lost entries restart before the journal is back, nobody can tell. A router that missed those entries may stream the second history's until another's tail arrives.
To close both, cuts would have to carry a digest for each journal. [They now do](a-refilled-journal-outlasted-its-witnesses.md), for the first.

## Cost

A journal's leader hashes the last batch of each slice, and slices and tails are about 15 bytes longer. That was not measured.

## Tests

`a_journal_that_fills_its_lost_positions_again_in_the_same_term_is_noticed` and `a_journal_that_is_put_back_at_no_loss_raises_no_alarm`. They run two clusters alike, and so have an image of a process with its memory.
