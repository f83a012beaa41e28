# A machine that was put back with its memory lost commits

## How it showed

A snapshot was taken of a running machine in a healthy cluster. Later it committed with one peer, while the other lagged. That peer died, and the machine was put back to
the snapshot. It made a majority with the laggard, and the commits were gone.

## Cause

All that told an old disk from a sound one was in the machine itself, and went back with it. The laggard had heard from it since the snapshot, but kept no trace of that.

## Fix

Peers remember each replica's pulse: see [one history](../one-history.md#a-machine-that-is-put-back).

A peer that has heard nothing since the snapshot cannot tell. That page shows that no protocol could, and the case is open:
`tests/bugs/cluster/a_machine_that_is_put_back_to_a_time_when_a_peer_was_away_loses_no_commit.py`.

## Tests

`a_machine_that_is_put_back_with_its_memory_makes_no_majority_with_a_laggard`, `it_is_noticed_by_peers_that_have_lost_their_power` and a storm in `consensus`. The tests of
`snapshots.rs` in `router`. The simulator's `ambush_with_an_image`, with a mutant. `tests/bugs/cluster/a_machine_that_is_put_back_with_its_memory_loses_no_commit.py`.

None of them resumes a real virtual machine. They put back the disk and the witness, from which a process goes on as if it had forgotten nothing.

## Attempts to break it

We tried first. One storm in 3,000 (seed 1495) found that a peer which had lost its power could repeat a stale pulse, and so let it rise again. Only Raft's own messages count now,
and such a peer learns the pulses again while it rejoins.

A second review found that [snapshots could starve](two-replies-outdated-each-other.md), and that [a sound replica could stop](two-lives-counted-the-same-pulses.md).
Every storm without images now asserts that none stops for its pulse.
The proof holds for a peer that has heard nothing. It does not cover the margin of a few heartbeats, in which a peer has heard and still does not notice.

The storm drops a reader that holds a reply from before its sender had heard. Five seeds had failed without that, and three still do. In 2638 and 3008 the peer had heard nothing, which is the impossible case.
In 2759 it had heard one pulse more, which a reader forgives, since one often passes between two sound replies. To refuse it would cost such reads a second request, and an image that was
about to raise its pulse would pass all the same. The storm now drops a reader only if that reply also lacks the commit.

`is_current` leaves out a replica only while its pulse is behind, and lost commits are checked whatever it says. The tests' reader follows the router's rule, but never asks twice, and so could not starve.

## Cost

About 10 bytes more in each Raft message, and 16 in each answer for a snapshot. There is no new message and no new sync. The witness has 104 bytes, and is also written when a pulse
rises, which is up to 50 times a second for each replica. The next sync then has a new record of about 25 bytes.

A Raft message that a later pulse has overtaken is dropped. A snapshot that rests on two replicas, of which one answers more than about 20 ms after the other, may need a second request.
