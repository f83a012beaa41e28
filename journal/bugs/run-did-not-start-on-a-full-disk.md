# `run` did not start on a full disk after a loss of power

## How it showed

It could not write `running.json`, and so could not delete the replicas that had moved away.

## Cause

That file is rewritten at each start of a process, without a sync, so a loss of power may leave it empty.

## Fix

A synced spare is written once, when the supervisor starts, and is read if the other cannot be. To sync the file itself would make each restart of a process wait for a disk that may hang.

## Test

`operate/run_starts_on_a_full_disk_after_a_loss_of_power.py`.
