# A replaced machine woke up and voted again

## How it showed

A hung machine was replaced under its name. It woke beside one peer during a partition, and two clusters both acknowledged commits.

## Cause

Lives of a replica had no order, and the old one had never restarted, so nothing fenced it.

## Fix

Tenures: see [one history](../one-history.md). A machine whose successor runs stops, and its directory is refused from then on.

## Tests

`twins.rs` and the storm with twins in `crates/base/consensus/tests/group`, the simulator's `ambush_a_replacement` with two mutants, and `tests/bugs/cluster/a_replaced_machine_that_wakes_up_takes_no_part.py`.

## Attempts to break it

A second engineer, who did not write the fix, read the argument, and tried to get a sound machine marked as replaced: pauses of up to 6 s, restarts in quick succession, rolling restarts, old images and empty disks twice in a row, under load. None was marked, and no commit was lost. A machine without a log [was not stopped](a-replaced-machine-stops-its-successor.md), and one that is put back with its memory [could lose commits](a-machine-is-put-back-with-its-memory.md).

## Cost

About 12 bytes more in each Raft message, and 18 in each answer for a snapshot. A new kind of record in the log. A replica whose machine has restarted needs a sync on both peers' disks, so it waits while one of those hangs. An image from before the replica's last start waits two seconds. While the sequencer's voters change, snapshots need a majority of the new ones a moment sooner.
