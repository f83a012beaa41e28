# What breaks first, on paper

The costs are **measured**, in [one run on 104 machines](earlier-figures.md#48-journals-and-300-subscribers-on-104-machines)
with 48 journals and 300 subscribers. Everything beyond that size is **extrapolated** from them.

| process | cores at 166,000 commits/s | messages sent/s | grows with |
|---|---|---|---|
| sequencer, leader | 0.25 | 11,200 | routers × cuts, and routers × snapshots. It was the same at 45,000 commits/s |
| a router, of 12 | 0.33 | 29,500 | its subscribers × cuts. Its shard's writes added a fifth from 45,000 up |
| a checker, of 16 | 0.48 | 46,100 | commits. Its machine, with three of them, handled 100,000 packets a second in and out |
| a gateway, of 56 | 1.9 | 69,000 | commits: 530 µs each, with its reads |
| storage, all 300 | 49 | 2,220,000 | lookups: 23 µs each, with the writes |

## At the target

1. **The queue for a contested pair.** It is wanted 19 times a second and held for about seven round trips. At 3 ms that is 40% busy, and
   [the p99 is 71 ms](hand-overs.md). At 4.5 ms the p99 passes 100. At 7.5 ms the queue has no end. We met 15 ms. No number of
   machines helps: only a shorter path from `COMMIT` to the checker's stream does.
2. **The hot event's checker.** Alone it needs [0.4 of a core](the-hot-checker.md). Once the queues grew it was full.
3. **Packets at a checker's machine.** Every gateway talks to every checker, so that is where a switch's budget runs out first.

Before the run we had expected the checker's own work to come first, at 75,000 commits/s, and then storage's packets. Both were
dealt with beforehand. We had listed the queue second, and had thought of it as a matter of p99 and not of collapse.

**[The later runs](earlier-figures.md#the-targets-fleet) put something else first: a gateway on a starved host.** With ten gateways, one bad host is a tenth of all fans, and
the p99 went from 90 to 152 ms at the same rate. With 33 there was always one. Only a load balancer can go around it, and `status` now names such machines.
The hot checker used 0.73 of a core at 110,000 commits/s, so *by extrapolation* it is full at about 150,000.

## At 1,000 machines

- **A starved or frozen host is always on the path.** A checkout meets three checkers and their routers, and a checker
  [leaves a starved machine](starved-machines.md) only after several seconds. With 1% of gateways' hosts starved, they are the p99. (Streams now [leave a slow router](slow-routers.md), and seats
  [a starved machine](starved-machines.md). A gateway still cannot.)
- **Trunks.** 500 gateway machines each talk to every checker's machine. Within 42,000 packets a second, in and out, that is a gap of 24 ms, and
  the switch stops at 4. Checkers would need a tier of switches in front of them.
- **The topology travels whole.** It is 28 KB here, and [245 KB at 3 TB](placement.md), which costs a router about 50 ms for each
  change. It needs to travel as differences.
- **Journals × routers.** Each journal batch goes to every router, if only to say that it has nothing for it.
  200 journals and 80 routers at 200 batches a second are 3.2 million messages a second, 40,000 for each router.
- **Snapshots.** Each router asks each of the sequencer's replicas. Their spacing grows with the routers, to 4 ms at 80.

## At ten times the load

The sequencer is not first: it does not see commits, only routers. One counter is. Its deltas must all pass one
checker and be folded by each of its replicas, and 375,000 a second is beyond one thread. The cure is to hand
slices of the stock to several checkers, and to gather them again as it runs out. After that, 256 buckets: an index
on a rising value can use at most 256 ranges at a time.
