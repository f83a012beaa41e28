# What breaks first, on paper

Everything here is **extrapolated** from one run: 48 journals, 300 storage processes, 4 routers, 4 checkers and
40 gateway threads on 29 machines, flat out at 21,100 commits/s with ten reads each. That build is older than
[reading ahead](round-trips.md), and 37 storage processes shared each machine.

| process | measured: cores | messages sent/s | grows with | at 150,000 commits/s |
|---|---|---|---|---|
| sequencer, leader | 0.23 | 6,100, for 285 cuts/s | routers × cuts | 16 routers: about 25,000 messages/s, 0.9 cores |
| a router | 0.41 | 41,000 to 45,000 | its subscribers × cuts, and its shard's writes | 16 routers, 500 subscribers: about 25,000 messages/s and 0.5 cores each |
| the hottest checker | 0.46 | 40,600, for 17,600 grants/s | the hot event | 16 checkers: about 200,000 messages/s and 2 cores |
| all gateways | 23 | | commits | 160 cores, and as much again for clients and the network |
| all storage | 23 | 400,000 | lookups | 160 cores or less, and as much again for the network |

## At the target

1. **The hot event's checker.** It is one thread. All claims on the 4,000 best seats go to it, and a quarter of all
   checks. By the table it fills at about 75,000 commits/s. Checkers' seats are even slices of the buckets, and
   one event is one bucket, so adding checkers does not help. Seats would have to split by load, as ranges do. The
   inventory row's checker comes next, with 37,500 escrow grants a second, and that cannot be split at all.
2. **The queue for a contested pair.** It changes hands 19 times a second, and a claim is held for 20 to 30 ms on
   these machines. At half utilisation the wait is about half a hold on average and several at the p99.
3. **Packets.** 2.4 million lookups a second, nearly each in its own packet, are 32,000 round trips a second for
   each of 75 storage machines. That is where their tunnels were close to full.

The first two have since been measured: see [the hot checker](the-hot-checker.md) and [hand-overs](hand-overs.md).

## At 1,000 machines

- **The topology travels whole.** Each split or move sends all of it to every subscriber. With 10,000 ranges that is
  about 1 MB to 4,000 processes. It needs to travel as differences.
- **Journals × routers.** Each journal batch goes to every router, if only to say that it has nothing for it.
  200 journals and 80 routers at 200 batches a second are 3.2 million messages a second, 40,000 for each router.
- **Connections.** Each gateway thread dials every storage process that it reads: 3,000 sockets a thread, and
  eight threads are more than the usual limit on open files.

## At ten times the load

The sequencer is not first: it does not see commits, only routers. One counter is. Its deltas must all pass one
checker and be folded by each of its replicas, and 375,000 a second is beyond one thread. The cure is to hand
slices of the stock to several checkers, and to gather them again as it runs out. After that, 256 buckets: an index
on a rising value can use at most 256 ranges at a time.
