# A disk counted as slow for good, so a dead replica was never replaced

Found by the tester of membership, a model.

## How it showed

A machine died just after a log had left another's slow disk. The sequencer stayed on two replicas. Seed 43005202 of the simulator had the same events.

## Cause

Slow rounds were counted down only for members. The former member stayed until its group was whole, and its machine, the only free one, was passed over meanwhile.

## Fix

They are counted down for every node. And a machine with a slow disk may take a dead replica's place if no other can.

## Tests

`tests/bugs/cluster/a_dead_replica_is_replaced_just_after_a_log_has_left_a_slow_disk.py`.
