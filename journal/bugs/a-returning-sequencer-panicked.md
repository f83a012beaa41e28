# A sequencer that returned with a lost history panicked

## How it showed

After three faults had lost commits, the dead machine came back. The alarm was right, but its sequencer failed an assertion at each start.

## Cause

Both histories had entries of one term at one index, so Raft joined the leader's log to its own. The next cut did not follow the last.

## Fix

Two committed cuts that do not follow each other prove a second history. The replica raises the alarm with itself as the witness, and takes no further part in its group. It stays up, since a process that has stopped tells `status` nothing.

## Test

`cluster/a_machine_that_returns_with_a_lost_history_does_not_panic.py`, which fails on 95166280.
