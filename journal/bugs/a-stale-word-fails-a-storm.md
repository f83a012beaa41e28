# A storm accused a node that had not heard of a merge

## How it showed

About one storm in 3,000 failed with "not durable: n17 calls its copy of [96]..[128] safe". Storm 78000598 does so at commit 7dcd663.

## Cause

The check was wrong. The node had been cut off, and truly had [96]..[144] as of an old epoch. That range had since been merged, split again, and partly given back to it.
The check opened its disk with the present ranges, and so asked for all of [64]..[128]. Placement never counts such a word: it wants the very keys, and an epoch since the ranges last changed.

## Fix

If the present range has keys that the word does not claim, the disk is opened with the ranges that it has itself, and must have all that was claimed. Other words are checked as before.

Storm 34000311 later met a second such word. A founder had flushed nothing, and had not heard that its range was taken from it and then given back. It spoke of epoch 0, for which an empty disk is right.
A word is now passed over if nothing has been flushed and it is from before the last change of the ranges.

## Tests

That storm passes with the change.

## Attempts to break it

A second engineer read the change, and found it as strict. Where the present range lies within the word, nothing has changed. Otherwise the disk must now have all that was claimed, which includes the part that was asked for before.

Another read the second change, and found it as strict. Only a joiner's word is followed to its disk. Placement counts that only if its epoch is since the last change of the ranges,
and the sequencer refuses a plan that rests on an older topology. So no word that is passed over can ever count.

## Cost

None.
