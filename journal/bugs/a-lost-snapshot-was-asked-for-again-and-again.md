# A lost snapshot was asked for again and again

## How it showed

In storm 62004256 all three replicas of a range restarted within a second, while some twenty transactions were queued for the same rows. They had not all ended 30 s after the last fault.

## Cause

No replica had their snapshots any more, but each only told the gateway to ask elsewhere. So every read waited for two seconds before it failed, and its transaction held its locks meanwhile.

## Fix

A replica calls a snapshot too old if it is from before what its disk had at the start, and no hold has saved it. As before, a gateway gives up only when no other replica can help.

## Tests

`a_snapshot_that_a_restart_has_lost_is_called_too_old` in `crates/commit/storage/tests/stories`. The storm is among the seeds that once failed.

## Attempts to break it

A second review looked for a read that now fails and used to succeed. By reading: saved snapshots are loaded before any read is served, an emptied disk calls nothing lost, and "snapshot too old" still takes the word of every replica.
But one such word lets a gateway give up on replicas that seem silent, and [a query did so too soon](a-query-gave-up-on-a-replica-that-was-back.md). That was shown in the simulator.

## Cost

Such a transaction is told "snapshot too old", where it was told that storage was unavailable. A replica that joined after the snapshot still sends the reader elsewhere.
