# A sealed primary could not say `aborted`

Found by the tester of backups, a model.

## How it showed

`pg_xact_status` failed with 25006 for a transaction that had not committed. The promoted standby answers NULL, so nobody could tell.

## Cause

The answer was made final by committing a record that conflicts with the transaction, and a sealed cluster commits nothing.

## Fix

Just answering `aborted` would be wrong after `demote --undo`, in three ways: an entry that the seal had held up could be ordered, an open transaction that had lost its hint could commit, and an id that was asked about early could be handed out.
So the undo now begins a generation, which voids the entries, and the topology records its epoch. No id from an earlier block commits or is handed out. Before `upgrade`, the answer is still 25006.

Recording each id in the topology was the other way. It would let any client grow the topology.

Cost: one comparison in a commit that has an id. An undo costs what a new logical slot does.

## Test

`tests/bugs/backup/a_sealed_primary_tells_what_became_of_a_transaction.py`, and `what_a_sealed_cluster_calls_aborted_does_not_commit_after_an_undo` with two mutants.
