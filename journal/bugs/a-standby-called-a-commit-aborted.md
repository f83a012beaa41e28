# A standby called a commit aborted

## How it showed

After a promotion, `pg_xact_status` said `aborted` for a transaction of the old primary, although its rows were there. A failover is just when clients ask, and each would have bought twice.

## Cause

An id was an epoch and a counter, and every cluster's epochs begin at 0. Outcomes are not copied, so a standby or a restored cluster took its source's id for one of its own that had left no record.

## Fix

Each cluster numbers its ids from an origin that follows from its random id. An id that is over a day from its own present has the status NULL, as one that is too old has.
That first fix was not enough. Two clusters' numbers come that close once in 3,000 pairs, and the ids of release 0.3, which lie below every origin, were still called `aborted` after a backup of it was restored.

So a cluster now records each block of ids that it reserves, and says `aborted` only for an id of such a block. A block's 65,536 ids lie at a random one of 64 places among its four million numbers.
What remains is that two clusters really reserve the same number, which nobody can rule out in 63 bits without a common registry. With a thousand blocks a day, the chance is 3 in 10¹¹ for an id.
Release 0.3 recorded no blocks. One of its blocks counts as this cluster's if some transaction of it committed here, and any other id of that release has the status NULL.

Copying the outcomes would let the standby say `committed`. But a full backup lacks them, and the ids would still have to differ.

## Test

`feed/a_standby_calls_no_commit_of_its_source_aborted.py`, and the three tests named `an_id_of_…` in the simulator's `outcomes.rs`.
