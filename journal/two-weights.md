# Two weights for a gateway

**The problem.** [On real machines](two-questions-for-real-machines.md#what-it-means-for-the-weights) the start of a sale knocked weights down for 20 s, one gateway got 1.7 shares, and a machine that was merely slow kept its full weight.
**The decision.** A weight for readers and a stricter one for writers. Each follows the probe for starvation, and the gateway's own waits for load. Together the gateways withhold a quarter of their weight at most.
**The number.** With three of 16 hosts starved, steering took a commit's p99 from 142 to 118 ms, in one pair of runs. [The wide run](the-wide-run.md) has more.

## The rules, and why

| rule | reason |
|---|---|
| Own figures are compared as of the moment when the peers were asked, and starvation takes two reviews in a row | A step of load reaches some gateways' figures first |
| Weight returns over as long as the starvation lasted, with a relapse counting four times, or over 20 s, and only as far as its clients' waits allow | A dip of a second should not cost twenty. A gateway that its own clients starve still comes back ever more slowly |
| Waits over the median by 10% and by 1 ms wear the weight down, to half at the least | The slowest gateway is often not starved. But its clients may just ask for more, so load never empties it |
| Readers go by lookups, and writers by the wait for a verdict | Neither includes a queue for a lock. We first took the wait for checks, which is under 1 ms since most are granted early |
| Each gateway publishes what it would withhold, and all scale that to a quarter of the whole | A stock balancer cannot cap a share, so the weights must. Among three gateways one may still go to nothing |

**A failed try.** With a gain of 0.5 a second, the test's slow machine swung between 64 and 87 for ever, since clients follow a weight a second late. At 0.25 it rang twice, and at 0.15 it settles at 76 in 6 s.

**Not built: judging starvation by how late a thread wakes.** In the earlier trial's unsteered runs, lateness followed steal better than the probe did (correlation 0.85 against 0.64). But it predicted a gateway's p99 no better (0.49 against 0.52),
and it is blind to a quota and to a slow network card.

## On 34 machines

These are the runs of [a beat for each link](a-beat-for-each-link.md), with 16 gateways of 4 cores. Hosts that withheld 21 to 33% had weights of 6 to 47, those at 4 to 14% had 78 to 99, and no share passed 1.2.
Each row is one run of 15 or 30 s at 6,000 commits a second, and only neighbours compare.

| | commit p50 / p99, ms | read p99 | busy cores | packets at the median machine |
|---|---|--:|--:|--:|
| steered, connections in turn | 65 / 159 | 83 | 88.5 | 14,100 |
| not steered, `--pool lifo` | 53 / 142 | 69 | 86.0 | 14,400 |
| steered, `--pool lifo` | 54 / 118 | 59 | 86.9 | 15,000 |
| after a restart: steered, one pool | 45 / 108 | 49 | 87.5 | 14,800 |
| steered, two pools of eight | 46 / 106 | 42 | 81.6 | 12,300 |

Two pools save a sixth of the packets and 7% of the processor time, since half of the journals and links fall idle.

## On 49 machines

[The wide run](the-wide-run.md) showed two faults of the first design.

**Weights swung.** Some of these hosts did starve a machine only under load: one withheld 6% from a full gateway and 1% from an empty one. Weight came back by the clock, over as long as the starvation had lasted.
So four of ten buying gateways went from nothing to 70 or 100 and back every 5 to 20 s, and most slow seconds came at the crests. Weight now stops returning as its clients' waits near the limit, which fell from 15% to 10%.
Three of the model's tests failed on that change, for their guesses of how soon and how high a weight returns, and we changed those figures. That hid a real loss: a first, short dip took four times as long to mend.
The three have their first figures again, and the code meets them. Only a relapse now counts four times, and load too takes two reviews in a row. The model's gateway swings once more, and stays at 56. We have no clean comparison on real machines.

**The cap kept buyers on the worst gateway.** It was shared in proportion, so five mildly starved gateways left one that lost half of its time with a weight of 19 to 46. The p99 was 160 to 250 ms.
While that gateway had been the only bad one, its weight was 0 and the p99 92. The allowance now goes to the clearly worse first. **That has run only in the model.**

The cap counts the gateways that one hears, of both pools. So within one pool a share can pass 1.33, and reached about 1.5.

## The load generator

It took its connections in turn, so each request met the coldest session. `--pool lifo` takes the one that was used last, as most pools do. The generator then took 3.7 and 4.0 cores in place of 4.2, and gateways 16.5 and 16.0 in place of 16.6.
The first row's worse p99 is a starved router's doing. It is not the default, because at a low rate it leaves most of a part's URLs without traffic.
Either way one task now hands fans to connections, where each connection used to queue at a lock. We did not time that alone.
