# Two empty voters waited for each other

## How it showed

In storm 35001842 a replica of the sequencer was being replaced by one on its own machine, whose disks were lost while both voted. The group never served again.

## Cause

Each of the two wanted word from all the other voters before it copied the log. But an empty disk speaks for nobody until it has copied and claimed a tenure.

## Fix

A replica that knows that it has forgotten copies once half of the voters have answered with a log. With three voters that is the same as before. After its claim it still needs them all.

## Tests

`four_voters_recover_when_two_lose_their_disks_at_once` in `crates/base/consensus/tests/group`. That storm is among the seeds that once failed.

## Attempts to break it

A second review checked the rule by reading. A replica that has claimed no longer counts as having forgotten, so it still rejoins only on the word of all.
With four voters, an earlier disk may now count its rounds while one is silent. It may then take its successor's place, which loses no commit.

Another found the same cause on their own, and wrote that test. It also gives one or both voters an old disk, and cuts off the only voter that still has a commit.
Nobody leads until that one is back, and the commit is kept.

By reading, one case is left. If that machine is lost for good in the few milliseconds in which both vote, the other two wait until it is [replaced](../../docs/runbook.md#replace-a-machine).
To remove the old voter first would be worse, since two voters survive the loss of neither's machine.

## Cost

None.
