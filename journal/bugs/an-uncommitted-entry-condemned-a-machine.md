# An entry that was never committed condemned its machine

Found by the tester of membership, a model.

## How it showed

After a `force-rejoin` that lost nothing, two late machines with sound disks were refused, and `run` said to empty them. They had the last commits of a third journal, which were then gone.

## Cause

`has_another_history` took any entry beyond the override's end for a lost commit. Every leader that loses its power under load has such entries. The supervisor then marked the whole directory as replaced.

## Fix

Only an entry that the replica knows to be committed counts. Others are overwritten, as Raft always does, with a warning in the log, and a copy of them is set aside. A journal's commit index now reaches its disk within two seconds of its last entry.
If an entry was acknowledged and its disk did not yet know that, a cut covers it. So the command refuses, or the sequencer was overridden too, and the stores that have it stop by their era.

For a real loss, the mark is in the one node's folder. `run` names that folder, and says to keep it and to leave the others. No message says to empty a directory.

## Tests

`so_does_a_leader_with_entries_that_no_follower_took`, and `tests/bugs/cluster/force_rejoin_of_sound_disks_condemns_no_machine.py`.

`operate/up_goes_on_without_a_replica_that_was_given_up.py` made its replica fail by this very bug. It now meets the warning, and a replica that rejoins.

Four older tests of `duplicates.rs` failed with the first fix. Their replica had lost commits, and a disk that could not tell them from entries that were never committed.
They now let the disk learn of one. `one_whose_disk_cannot_tell_that_they_were_commits_keeps_a_copy` has their old case, and is why the copy is made.

## Other tries

To stop only the one process, and let the machine run, was considered. Placement would then replace that node, and the supervisor would delete the only copy of the lost commits.
