# A leader's machine that loses packets delays commits

## How it showed

In the promise check of eaac8eb4 (`copies`, seed 567406040), a healthy gateway committed nothing for 1.53 s, from 0.77 s into a fault of 3.5 s. D8 promises under a second.
Another machine was losing a fifth of its packets, in both directions. It held a seated checker, a journal's leader and the sequencer's leader. No read waited over 0.09 s.

## Cause

Not found. The check's logs show both leaders stepping down, as [the earlier fix](a-machine-that-lost-packets-stopped-commits.md) has them do.
Noticing the loss, electing new leaders and moving the checker's seats may together take over a second, but these steps have not been timed.

## Fix

None. The bug is open.

## Tests

`tests/bugs/cluster/commits_go_around_a_leaders_machine_that_loses_packets.py` is marked as expected to fail. It aims the same loss at the machine of the sequencer's leader, in rounds of 2 s, and ends at the first gap of a second.
Its six runs ended in rounds 3, 30, 6, 4, 7 and 31, with gaps of 1.01 to 1.11 s. A trial with rounds of 3.5 s ended in round 25, with 1.02 s, after gaps of 0.30 to 0.92 s.
All ran on four cores, with three clients. As it ends at the first breach, it does not tell how long a gap can get.

`tests/bugs/cluster/commits_go_around_a_machine_that_loses_packets.py` holds. Its lossy machine has a checker and no leader.

## Attempts to break it

There is no fix to break.

## Cost

None.
