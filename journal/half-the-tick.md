# Half the tick

**The problem.** In the target's layout a cut comes every 5 ms, because `Topology::tick` allows a router 100 µs for each of its 50 stores. A verdict and a snapshot each wait for part of a tick.
**The decision.** A tick of 3.6 ms, with answers that share the cuts' packets.
**The number.** In the simulator it takes the commits' p99 from 103 ms to 79, and on a bad day from 445 to 229. It also gives the sequencer's machines 70% more packets, and those already have 27,000 a second on real machines.

## What the patch does

- The tick allows a router 30 µs for each store and 70 for each machine, since the switch puts the batches for one machine in one packet. It no longer grows beyond 2.5 ms for gateways, which the sequencer allows for by itself.
- A machine's stores choose the same router, so that each cut is one packet to that machine and not two.
- A journal's batches stay 2.4 ms apart, so that its leader's machine does not send twice as many.

## What each part gains

From `contention --ordinary-role --gateways 56 --buyers 23 --scale 30 --seconds 2`, once each, with a commit that waits for no second sync. Packets are the most at one machine, without TCP's acknowledgements.

| | commit p50 / p99, ms | refusal p99 | with `--bad-day --steered`: commit p50 / p99 | packets a second: gateway | router | sequencer | storage |
|---|---|--:|---|--:|--:|--:|--:|
| As it is | 42.4 / 103 | 99 | 114 / 445 | 7,319 | 9,580 | 14,550 | 5,490 |
| One router for a machine's stores | 42.5 / 103 | 98 | 116 / 428 | 7,308 | 9,348 | 14,534 | 5,425 |
| That, and a tick of 2.5 ms | 39.9 / 79 | 72 | 78 / 229 | 8,439 | 12,622 | 24,670 | 6,248 |

The p99 gains far more than the 2.5 ms of the median. We guess that the queue for contested seats multiplies it, and have not traced that. The simulator has no knee in its packets, so it cannot show the price.

One router for each machine saves only 2% here, where a shard has six storage machines. With 150 machines it should halve a router's 50 peers, if a machine's stores are of one shard. That was not tried.

## One batch for a machine's stores was not built

The batches for one machine already share a packet. One shared *message* would spare the router only their encoding, and needs a process that divides it again.
In [a trial](small-trials-for-0.5.md) each router sent 10,000 batches a second and took 0.28 of a core for everything, so a batch costs under 28 µs. Packets bind first.

## Next steps

1. Compare the two ticks on real machines, in turns, and watch the sequencer's packets.
2. If those pass the knee, keep the rounds of snapshots at 5 ms while cuts come at 2.5. A gateway asks once for each cut, which is probably about half of the increase.
