# A machine that knew no living node never found the cluster

Found by the tester of the operator's tools, a model.

## How it showed

A gateway's machine was taken out, the cluster moved to new machines, and the machine was added again with its old directory. `run` neither joined nor ended, and `scale` waited for it for ever. 0.4.0 does the same.

## Cause

`run` went by the cluster file only if its directory had no topology. Otherwise it asked only the nodes of that topology.

## Fix

While it finds no leader of the sequencer, `run` reads the file again every three seconds, and asks its machines. It takes a later topology of the same founding, as it would from any node that it knew.

A machine that has stayed a member had the same fault in each of its processes. So the supervisor restarts them if the new topology has none of the sequencer's replicas and routers that they knew on other machines.

## Cost

None while the sequencer has a leader. Without one, each machine makes the calls of one search every three seconds.

## Tests

In `tests/bugs/cluster`: `a_machine_that_knows_no_living_node_finds_the_cluster_by_its_file.py` and `a_member_on_an_image_from_before_all_others_moved_serves_again.py`.
