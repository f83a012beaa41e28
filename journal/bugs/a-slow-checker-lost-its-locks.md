# A checker that was only slow lost its locks

## How it showed

After two pauses of 180 ms at a checker, every transaction with a lock there got 40001 at `COMMIT`. On 5f342bb5 they committed.

## Cause

Such a checker is [taken for one whose machine loses packets](a-machine-that-lost-packets-stopped-commits.md), and is unseated. It sent its locks on, but its successor took it for dead and threw them away.

## Fix

The topology names the checkers that were alive and hard to reach. A successor waits 100 ms for their locks, where it waits 400 ms in a planned change.
A checker that pauses for longer than that allows has been silent for 250 ms, and so has failed.

## Tests

`the_locks_of_a_checker_that_is_hard_to_reach_are_awaited_but_only_for_a_stall` in `crates/commit/checker/tests`, and `tests/bugs/cluster/a_checker_that_stalls_twice_hands_over_its_locks.py`.

## Attempts to break it

A second review tried to give a lock two holders, with scripted hand-overs. One that comes after 99 ms keeps its holder, and one that comes after the successor has granted the key is ignored.
But [one was accepted across a missed generation](a-lock-was-handed-over-across-a-missed-generation.md), as it had been in planned changes.

## Cost

One more field in the topology, which is sent and stored. If that checker's machine does lose packets, commits may wait 100 ms longer, once.
