# A range dropped the two replicas that had flushed

## How it showed

By reading, and then in the simulator. A hot range has five replicas, and the journals are trimmed to what the best two have flushed. The range cools, and placement drops just those two.
If all power fails before the next flush, the other three are behind the journals' start, and the commits in between are nowhere. With four replicas it also takes one lost disk.

## Cause

`Retention::judge` allowed for a replica that another takes over from, but not for one that simply leaves. Placement's `narrow` chooses by zone and load.

## Fix

The sequencer puts back a dropped replica until two of those that stay are durable through all that may have been trimmed. The rest of the plan passes, and placement asks again. A new leader does not know
what earlier ones told the journals, so it assumes the most that they could have. Trimming also stands still between accepting a change of ranges and cutting it.

Two other ways were rejected:

- **Let placement choose by what is flushed.** Its survey is a round old, and a leaver may flush and be counted on in between.
- **Trim to the second worst replica.** Then two replicas in a zone under maintenance would fill the journals, and stop all writes.

## Tests

The simulator's `ambush_a_narrowing`, and a mutant that puts nothing back, which is the old behaviour.

## Cost

An extra replica may stay for one more flush: 20 s, or 60 s in an idle cluster.
