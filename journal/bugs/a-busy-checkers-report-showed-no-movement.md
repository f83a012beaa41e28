# A busy checker's report showed no movement, and it passed for dead

Found by the author of [an earlier fix](a-busy-checker-skipped-its-report.md), a model, in the simulator. It has not been shown on real processes.

## How it showed

For 17 of 100 arrivals of a crowd, a very slow checker lost its partitions. Its successors were then swamped by the questions about locks, and hundreds of commits failed.

## Cause

We listed the checker's turns. One of 20 ms reported an epoch. The next took 148 ms, and had begun before the next cut came, so it reported the same epoch. By then the routers were two cuts on, and the report counted for nothing.
The turn after that took 243 ms.

For one arrival a turn of 1 ms came between the two, so the long one made no report at all.

## Fix

- A checker that has just said that it is behind is excused a report without movement, for 250 ms after its last that had some. That left 1 of 100.
- A checker reports in each of the four turns after a long one. That left none.

## What is left

A single turn of over 250 ms still costs a checker its partitions, and this crowd comes within 7 ms of that. The gateway counts a transaction against its checker only until its lock request is read, so commits still pile up.

## Cost

An overloaded checker whose stream has stopped, and that still answers pings, keeps its partitions for 500 ms in place of 250. One that dies is replaced within 250 ms of its last report, as before.

## Tests

`a_crowd_waits_whenever_it_comes`, which is no longer ignored and has one more arrival, and `a_checker_that_is_behind_is_excused_only_for_a_while`.
