# A second history went unnoticed

## How it showed

- A cluster was started from images of its disks, of which storage's were later. It called itself healthy and showed parts of transactions. One later machine was enough for replicas to differ for good.
- A majority of the sequencer forgot its last cuts. Commits that were acknowledged *afterwards* were lost too, and `verify` agreed.
- A majority of a journal forgot its last entries. A store that then caught up missed commits, and applied others twice.

## Cause

A group that has forgotten uses its epochs or its indexes again, and everybody knew their place by those numbers alone. Storage passed over the new commits of epochs that it had applied.
A replay found a journal's new entries under old cuts.

## Fix

Cuts have names that no other history shares, and every node shows the newest that it has seen. A sequencer that lacks one, or a journal that lacks a covered entry, stops the cluster,
and `status` says why. [The design](../a-second-history.md) has the rules, the argument and what is left.

## Tests

The simulator's scenario `second-history`, with its mutants. In every other scenario an alarm fails the seed. In `tests/bugs/cluster`:

- `a_cluster_from_images_of_different_moments_does_not_call_itself_healthy.py`
- `storage_that_is_newer_than_the_sequencer_is_not_called_healthy.py`
- `a_sequencer_that_has_forgotten_its_last_cuts_loses_no_later_commit.py`
- `a_journal_that_has_forgotten_its_last_entries_gives_no_second_history.py`
- `a_cluster_that_has_forgotten_commits_says_so_and_can_go_on.py`, which follows the runbook
- `a_shard_that_loses_both_routers_during_an_election_gets_new_ones.py`

`a_machine_that_is_put_back_to_a_time_when_a_peer_was_away_loses_no_commit.py` now holds, because it leaves the checker and the gateway of that machine with their memory.
`three_faults_that_leave_no_witness_lose_no_commit.py` takes those too, and still shows the loss.

## Cost

About 20 bytes in each cut, 15 in each batch and each router's report, and 10 in each read. Storage writes one more small record with each epoch.
