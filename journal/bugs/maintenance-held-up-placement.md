# Maintenance held up repairs and `scale`, and did not protect a slow disk

Found by the tester of membership, a model.

## How it showed

- A dead replica of the sequencer was not replaced while a spare's machine was down for maintenance.
- `scale` could not remove a machine that had not come back from its maintenance.
- A machine under maintenance lost its log for having a slow disk.

## Cause

A node under maintenance never counts as dead, and two waits ended only with a death. The count of slow rounds did not look at maintenance at all.

## Fix

No silent spare under maintenance is waited for, and such a machine is recruited only as a last resort. Maintenance does not cover a node that is draining, and ends when its machine has left. It also excuses a slow disk.

## Tests

In `tests/bugs/cluster/`: `a_dead_replica_does_not_wait_for_a_spare_under_maintenance.py`, `scale_removes_a_machine_that_is_under_maintenance.py` and `a_slow_disk_under_maintenance_keeps_its_log.py`.
