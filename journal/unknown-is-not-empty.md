# A range of unknown size is not empty

**The problem.** While an evenly spread history of 82 GB was loaded into 27 storage machines, placement copied 93 GB among them, and 61 GB more in the 140 s after the load had stopped.
**The decision.** Placement evens out no bytes in a round in which some range has not been reported.
**The number.** In a model of that load with lagging storage, 122 moves and 26 GB of copies became none. It has not been tried on real machines.

## What happened

A report counts only if its keys are exactly a range's. Storage learns of a split from its stream, so a node that is a second behind reports the old range, and both halves had a size of zero.
An even load splits many ranges at once. Their nodes then looked empty, and were each sent up to 2 GiB. A move often cuts a range first, and copying makes storage lag, so each round set up the next.

Placement's tests never saw it, since their model of storage knew of each split at once. Nor did any run on one machine, where little is over 512 MiB and storage seldom lags.

We first guessed that a load in key order fills the buckets one after another, but neighbouring ids lie in different buckets. Then we suspected garbage in the sizes. That is not ruled out:
the cause above was found by reading and shown in the model, since the run kept no count of placement's reasons.

| option | verdict |
|---|---|
| Share a parent's last size among its halves | Placement would have to remember sizes, and it keeps no state that matters. Not built |
| **Wait until every range is reported** | Kept. Repairs and hot ranges do not wait. A range whose replicas all lag or are dead stops the evening out of all others |

## Since

There was [a second cause](copies-must-be-earned.md), and copies now go [as files](beyond-memory.md). This is how it stood before.

Copies do not yield to reads. On machines with two cores, copying at the default rate and the compaction that follows took all of the processor, and the sale's p99 was 2 s.
