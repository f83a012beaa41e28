# A busy checker's report showed no movement, and it passed for dead

Found by the author of [an earlier fix](a-busy-checker-skipped-its-report.md), a model, in the simulator. It has not been shown on real processes.

## How it showed

For 17 of 100 arrivals of a crowd, a very slow checker lost its partitions. Its successors were then swamped by the questions about locks, and hundreds of commits failed.

## Cause

We listed the checker's turns. One of 20 ms reported an epoch. The next took 148 ms, and had begun before the next cut came, so it reported the same epoch. By then the routers were two cuts on, and the report counted for nothing.
The turn after that took 243 ms.

For one arrival a turn of 1 ms came between the two, so the long one made no report at all.

With those two mended, the first 100 arrivals passed, and we wrongly took that for the end. The test then failed at 115 ms: the gateway let turns grow beyond 250 ms.
A ping's answer tells of the turns before its own, so one that took 110 ms still said that all was well, and the crowd grew again. And each lock request was repeated once or twice within such a turn.

## Fix

| change, each on top of the last | arrivals that fail |
|---|---|
| A checker that has just said that it is behind is excused a report without movement, for 250 ms after its last that had some | 1 of 100 |
| A checker reports in each of the four turns after a long one | 0 of 100, but not of 300 |
| The least share at once, if a late answer says that the checker is behind | 44 of 300 |
| When pings first turn late, only 8 requests may be out until the next is answered | 18 of 300 |
| An unread lock request is not repeated while the checker is being pinged, since a ping's answer shows any loss | 0 of 300 |

## What is left

A single turn of over 250 ms still costs a checker its partitions. And the simulator charges a checker nothing for a message that comes by a detour, so this crowd is served too fast for part of its time.

## Cost

After a stall of 100 ms, a gateway's thread with a queue for that checker admits only 8 transactions for one round trip.
An overloaded checker whose stream has stopped, and that still answers pings, keeps its partitions for 500 ms in place of 250. One that dies is replaced within 250 ms of its last report, as before.

## Tests

`a_crowd_waits_whenever_it_comes`, which is no longer ignored and has one more arrival, and `a_checker_that_is_behind_is_excused_only_for_a_while`.
