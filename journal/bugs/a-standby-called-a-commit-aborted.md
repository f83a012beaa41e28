# A standby called a commit aborted

## How it showed

After a promotion, `pg_xact_status` said `aborted` for a transaction of the old primary, although its rows were there. A failover is just when clients ask, and each would have bought twice.

## Cause

An id was an epoch and a counter, and every cluster's epochs begin at 0. Outcomes are not copied, so a standby or a restored cluster took its source's id for one of its own that had left no record.

## Fix

Each cluster numbers its ids from an origin that follows from its random id. An id that is over a day from its own present has the status NULL, as one that is too old has.
Two clusters' numbers come that close once in 3,000 pairs, and this is not checked. The ids of release 0.3 lie below every origin, and are still answered, so a backup of that release keeps the fault for its first day.

Copying the outcomes would let the standby say `committed`. But a full backup lacks them, and the ids would still have to differ.

## Test

`feed/a_standby_calls_no_commit_of_its_source_aborted.py`, and `an_id_of_another_cluster_has_no_outcome` in the simulator's tests.
