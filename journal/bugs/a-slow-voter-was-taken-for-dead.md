# A slow voter was taken for dead, and one death then stopped the cluster

Found by the tester of membership, a model.

## How it showed

A machine died just as a replica of the sequencer was moved off another's slow disk. The cluster stayed down, and `force-rejoin` could not help.

## Cause

A leader removed an unwanted voter first if that had been silent for an election's time. A slow disk is silent for that long while it syncs the change. So the group had two voters until the successor had caught up.

## Fix

Only a voter that has been silent for ten seconds goes first. Any other stays until its successor is a voter.

## Tests

`a_slow_voter_stays_until_its_successor_has_caught_up`, and `tests/bugs/cluster/the_sequencer_outlasts_a_death_while_a_log_leaves_a_slow_disk.py`.

## Other tries

To answer heartbeats before the sync would mend slow disks, but not a short pause at the same moment.

## Cost

A leader that has just been elected removes a dead voter up to ten seconds later, unless the successor catches up first.

## A failed run

`what_a_leaver_helped_to_commit_survives_one_lost_disk` then never ended. It needs a voter to be removed first, and paused that for only 400 ms. It now pauses it for 10.4 s, and asserts that the removal was proposed.
