# Calm machines first

**The problem.** In [the wide run](the-wide-run.md), starved gateways kept buyers while calm ones only read, and two starved replicas of the sequencer doubled every snapshot.
**The decision.** Gateways choose their own pools. The sequencer has spares. Stolen time counts as starvation. The sequencer's leader gets fewer packets.
**The number.** The five calmest buying gateways had p99s of 57 to 73 ms, in a run that had 92. That is what choosing may gain. None of this was timed by itself on real machines.

## What shows starvation

Means over a minute at 21,600 commits a second, from the samples of that cluster. Stolen time is a share of the time that was wanted.

| machine | cores | stolen | lateness, µs | a probe's delay, ms | its wire, ms |
|---|--:|--:|--:|--:|--:|
| three calm buying gateways | 8 | 1% | 99, 103, 106 | 2.0, 1.0, 3.0 | 2.7, 3.1, 3.4 |
| a buying gateway | 8 | 19% | 207 | 3.4 | 4.6 |
| a browsing gateway | 8 | 45% | 562 | 5.2 | 6.5 |
| a calm follower of the sequencer | 4 | 0% | 23 | | 2.6 |
| the other follower | 4 | 46% | **129** | | 8.3 |

So the last machine was never called starved, which takes 400 µs. The figure is now the worse of lateness and stolen time, with a quarter stolen counting as 400. That is about their ratio on the larger machines.
And a probe's delay differs threefold between equally calm gateways, probably by whom each happens to ask. So a gateway's rank is mostly its machine's lateness.

## Pools

| option | |
|---|---|
| The load generator picks the calmest | A stock balancer could not do the same |
| One process ranks all gateways | It needs a leader, and a way to tell them |
| **Each ranks its team of nine or more** | A balancer only names the writers' share, in its agent check. Gateways used to compare themselves with the next eight of a ring, which gives no two the same list |

The starved gateways all end among the readers. So the writers' share is taken of what the team can still do, or the calm readers would bear the whole loss. The gateway at the boundary serves both in part, so that no share is rounded.

**The price is the benchmark's stock.** Any part may come to sell, so each has an equal share of the unsold seats, and those that do sell run out of the popular events first. A fan then draws another event.

## Spares

A spare runs on a machine that the operator has given to the sequencer. We did not recruit a checker's or a router's machine, since a follower brings 15,000 to 30,000 packets a second. Nor did we take five voters, which would cost the leader more packets.

Eight hosts on one machine sold 60 commits a second, while both followers were stopped for 6 ms in every 12. They were replaced within 6 and 13 s, and no request failed.
In the second of two such runs, the slowest commit of each second took 27 to 69 ms at first, and mostly 15 to 35 afterwards. The first run's script failed before it printed those.

## The leader's packets

On 201 machines with 16 gateways and 16 routers, the sequencer's leader had 40,000 packets a second, and its wire took 15 ms where its followers' took 7.5. By our count a third of them were routers' reports. These are estimates:

| change | packets a second |
|---|---|
| A cluster is wide from 9 gateways, not 17 | A few thousand fewer at each replica, for 9 to 16 |
| Reports are spaced by 150 µs for each router | 5,000 fewer at the leader, with 16 routers |
| Many checkers are pinged half as often | 2,000 fewer, with 36 |
| Cuts are 3.5 ms apart from 50 gateways on, not 2.5 | A quarter fewer, for half a millisecond of each commit |
| Up to 16 writing gateways, answers do not wait for the next cut | Up to 4,000 *more* at a follower. In the wide run buyers' snapshots took 8.0 to 9.6 ms, and readers' 6.0 to 6.8 |
