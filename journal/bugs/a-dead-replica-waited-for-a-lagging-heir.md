# A dead replica waited for an heir that lagged

## How it showed

`simulator -s loads 708888716` failed on f5dc6790 with `these are never replaced`. Nothing was lost, and no answer was wrong.

## Cause

The heir had its copy after 0.2 s, but then stayed 1 to 4 s behind the stream, and placement promoted only a joiner that kept up. That seed leaves each stream about 450 bytes of credit,
so all three stores were saturated. Writes are paced by a range's two best replicas, so the third had no spare rate with which to catch up.

The first guess was wrong. Cuts had just grown, and in that seed each answer to a replay now had room for only one. With at least eight in an answer the seed passed, but only because it then drew other faults.
With that change switched on after the faults, the seed failed as before, so the change was dropped.

## Fix

A joiner with a whole and durable copy takes a *dead* replica's place even if it lags, provided that the range's other replicas keep up. `status` then shows it as lagging. A live replica is still let go only for one that keeps up.

## Test

That seed, which passes with the same faults up to the machine's loss. The dead replica is replaced 2.9 s after that.

## A second reading

No way to lose data was found. Trimming already counts the lesser of a replica and its heir. `has_copied` does not ask for the row log, but the other replicas must have it if any live one does,
and the dead node stays in the topology while a slot may need it. The seed is in `seeds.rs`, and passes on d930aa90. Nothing else was added to test the rule, so a change that makes the seed draw other faults would leave it untested.
