# Three hundred gigabytes

**Problem.** The target has 3 TB, and our one run at a tenth of that had failed at 82 GB.
**Decision.** Run it again on few small machines, so that most of the data is beyond memory, after mending [placement](copies-must-be-earned.md) and [reads from disk](beyond-memory.md).
**The number.** 300 GB loaded in 36 minutes, the audit was clean, and a lost machine was healed in 4 minutes. The sale held 1,047 commits a second within 100 ms, against 1,328 without the history.

[The results](earlier-figures.md#300-gb-on-separate-machines) have the figures. This page has what they taught us.

## What the first run got wrong

| | first run | second |
|---|--:|--:|
| loaded | 82 GB | 300 GB |
| copied between storage nodes meanwhile | 93 GB | 13 GB |
| the audit | timed out | 274 s |

## What limits it

**The load** was limited by storage's two cores. Most of the time, `status` named a few nodes that were catching up, and ranges whose writes waited for them. One node was overtaken by the journals' trimming ten times,
fetched 22 GB of changes at about 16 MB/s, and was whole again only eight minutes after the load had ended. Nothing was lost, but a load should slow down before it leaves a replica that far behind.

**The sale** was limited by something other than the history. Without any, these machines held only 1,328 commits a second. Eight machines of four cores each ran a gateway, a journal's leader, a router and
other roles, and the p99 was that of the most starved one. So the pair of figures shows that reading cold orders costs little at this rate, and says nothing of the most that the disks allow.

## A slip

The sale began 50 s after the first part of the load had ended, and while the load's own last step was waiting for the other parts. So the load never printed its total time, and the last parts may have overlapped the sale's first rounds.
The audit afterwards counted every order.
