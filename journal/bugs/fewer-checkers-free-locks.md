# Every change to fewer checkers freed locks

## How it showed

After `scale`, with no fault, `SKIP LOCKED` gave a second worker a fifth to a half of the jobs that the first still held.

## Cause

A checker guessed whether its new keys came by plan. One that was left without a seat, and was not draining, looked as if it had failed.

## Fix

The sequencer writes into the topology which checkers were well when their generation ended, and which generation that was. An heir waits for the locks of exactly those.
A checker that finds that it has missed a generation drops all of its locks.

## Tests

`locks_outlast_a_redrawing_of_the_seats_that_leaves_a_checker_without_any` in `crates/sql/session/tests/lock_holders.rs`, and `locks_outlast_a_shrinking_of_the_checkers` in `tests/bugs/locks`.

## Attempts to break it

A second engineer, who did not write the fix, had 20 clients take rows, tables and advisory locks at two gateways through 21 changes of the number of checkers, one straight after another, and through 21 more while checkers were killed or paused.
Among 3,336 commits, no two holders overlapped. With no fault no lock was lost, and two commits got "snapshot too old".

## Cost

The topology, which is stored and sent, has one more field.
