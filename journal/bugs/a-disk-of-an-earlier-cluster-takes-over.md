# A disk of an earlier cluster replaced the running one's data

## How it showed

A cluster was wiped and created again from its file. One old disk won the elections, and installed its log over the others'. Also, machines whose files differed at `init` never formed a cluster, and pods that started late left a journal without a leader.

## Cause

Each machine made the cluster's id and first topology by itself, from its copy of the file.

## Fix

One machine founds the cluster, with an id of its own, and the others learn it (`joining.rs`). The first journals may be formatted until they have been seen to work. See [one history](../one-history.md).

## Tests

The tests in `joining.rs`, and `tests/bugs/cluster/a_disk_from_an_earlier_cluster_is_refused.py`, `tests/bugs/operate/machines_with_different_first_files_say_so.py`, `tests/bugs/cluster/pods_that_start_late_join_a_new_cluster.py`.

## Attempts to break it

A second engineer, who did not write the fix, founded 14 clusters with the machines started in any order and killed meanwhile. All became healthy. The chart and the scripts already run `init` on every machine.

## Cost

All three of the sequencer's machines need `init`, where two once did. No process starts until they run. Only 32 bits of the file's id tell clusters apart before the founding.
