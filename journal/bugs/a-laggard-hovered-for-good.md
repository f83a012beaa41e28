# A store that hovered a few seconds behind never became ready

Found by a fresh seed of the simulator in CI: `storm` 2,096,722,443 at 637ade83.

## How it showed

One of three stores was paused for ten seconds under bulk writes. For the 30 s that a seed allows, it then stayed 8 to 10 s behind.

## Cause

The seed gave every store a write buffer of 1,173 bytes and slow flushes. The clients wrote just as fast as a store could apply, so the laggard neither gained nor lost.

Such a replica is [meant to skip to the present](../a-laggard-that-never-caught-up.md), and to fetch the changed rows from its peers. But the sequencer's only means was to trim the journals.
That does nothing to a store whose missing epochs are still in a router's ring, which reaches back 20 s, or in its own backlog.

The flaw is old: that page lists part of it as left, and the sequencer's rule was the same at babbbece.
Of 250 seeds `--like` this one, one failed before the fix, none after it, and none with a build from before babbbece. That is too few to say whether later commits had made it likelier.

## Fix

The sequencer's leader tells a store to skip if it has been behind for a minute without gaining a second. It does so only while each of the store's ranges has two other replicas that are current, and have
made durable what it lacks. The message names an epoch, so a store that has caught up meanwhile ignores it. This waits for cluster version 9.

| other options, none built | why not |
|---|---|
| Have routers drop a store that is behind the journals' start | A router knows only what it has sent, and a store that looks ahead has taken it all |
| A larger write buffer while behind | It costs memory, and helps only where a flush's cost is fixed, as in the simulator |
| Slow the writers | One laggard must hold nobody back |

## Cost

While the store fetches its rows, its ranges have two whole replicas. Before, they had two and a late one. A store that is slower than the live stream still falls behind again after each skip.

## Tests

`a_replica_that_does_not_gain_on_the_writes_catches_up_from_its_peers` needs no seed. Without the fix the store is never less than 4 s behind. The sequencer's `a_laggard_skips_only_if_…` test the two conditions.
The seed runs the same for its first 16.8 s, and is ready a second later. It has not been tried on real processes.
