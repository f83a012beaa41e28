# A machine could not get past a damaged file, a full disk or an old topology

## How it showed

A flipped bit in `topology` kept processes from restarting, and put an `up` cluster out of reach. One in RocksDB's `CURRENT` made storage crash at every start. A full disk was never freed of replicas that had moved. A machine whose disk named only former sequencers never found the cluster. `status --wait` kept to the addresses of an earlier `up`.

## Cause

Each of these files was trusted or written once, with no second way.

## Fix

There are two copies of the topology, and the supervisor writes them again if either is damaged. A store that lacks one of its own files counts as corrupt. The supervisor deletes before it writes. It asks other nodes for the topology unless a sequencer that it knows leads. `status` starts afresh when the addresses change.

## Tests

`tests/bugs/operate/processes_restart_after_the_topology_file_is_damaged.py`, `tests/bugs/operate/up_survives_a_damaged_topology_file.py`, `tests/bugs/operate/storage_comes_back_from_a_damaged_current_file.py`, `tests/bugs/operate/a_full_disk_is_freed_of_replicas_that_have_moved.py`, `tests/bugs/cluster/a_machine_that_slept_through_the_sequencers_move_finds_the_cluster.py`, `tests/bugs/operate/status_waits_for_a_cluster_that_is_being_reopened.py`.

## Attempts to break it

A second engineer, who did not write the fix, tried a flipped bit in both copies of the topology, an empty `CURRENT` with an empty `machine.json`, no `CURRENT`, and no manifest with no topology. Each time the cluster was healthy again within 25 s. A full disk and former sequencers were not tried.

## Cost

A second small file is synced for each topology.
