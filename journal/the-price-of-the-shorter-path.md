# The price of the shorter path

**Problem.** The goal was 200 commits a second for each core within 100 ms, growing with the cluster, on machines as they come.
**Decision.** Keep the shorter path, and make a gateway's processor time the next thing to cut. The three-fold comparison with 0.2 waits until then.
**The number.** On calm hosts 164 cores carried 33,500 commits a second within 100 ms, which is 204 for each. **On starved hosts they carried 14,600, and on smaller clusters version 0.2 did better than this one.**

Later runs found that [packets](too-many-packets.md) mattered more than processor time. This page tells how things stood before that.

The rounds are in [separate-machines-0.3.csv](results/separate-machines-0.3.csv). All are `peak` with TLS, 3 million accounts and 75 to 300 events, undisturbed, and each is a single run.
Four sets of machines, A to D, were lent at different times. None was picked or swapped. All these builds predate the [one limiter](a-short-run-queue.md).

## The highest rate within 100 ms

| cores | machines | worst host withheld | 0.3 | 0.2 |
|--:|---|--:|--:|--:|
| 164 | B | 6% | **33,494**, for 12 s | not run |
| 164 | D | 20 to 40% | 16,902 and 14,561 | 8,800 |
| 86 | D | 13 to 56% | 13,349 | **22,058** |
| 42 | D | 6 to 23% | 5,264, for 4 s; no rate held | **11,746**, for 4 s; no rate held |

The searches on D end in a hold of 15 s. Their audits were clean, and no acknowledged commit was lost. The hosts' moods changed between runs by more than the builds differ: 0.2 made less on 164 cores than on 86 of the same.
The echo took 2.7 to 3.3 ms beside 0.3 on the two smaller clusters, and 2.1 to 2.6 beside 0.2, which is partly luck and partly our own doing. Nothing here shows growth of 1.8 times for each doubling.

At the same rate, commit p50 / p99 in ms:

| cores, commits/s | 0.3 | 0.2 |
|---|---|---|
| 168, 24,000 (A) | 42 / 131 and 38 / 100 | 56 / 114 |
| 164, 16,000 (D) | 37 / 86, 41 / 90 and 42 / 159 | 65 / 165 |
| 86, 14,000 (D, in a calm minute) | 33 / 68 | 40 / 69 |

The median is at 0.6 to 0.8 of the old one, and the p99 anywhere from 0.5 to 1.15.

## On one machine

Flat out with 1,024 clients for 8 s on 32 quiet cores, ede6ae3 and 671dc1b taking turns, each with its own load generator. Every audit was clean. The first run of 0.2 was disturbed by its host.

| | 0.3 | 0.2 |
|---|---|---|
| `peak`, commits/s | 13,621, 14,611, 14,796 | 11,909, 13,568, 13,875 |
| its commit p99, ms | **58, 67, 61** | 49, 43, 44 |
| its processor time for a commit in all roles, µs | 1,516, 1,430, 1,411 | 1,681, 1,537, 1,513 |
| `cold`, commits/s | 16,167, 15,847, 15,514 | 12,626, 14,415, 14,446 |
| `hot`, commits/s | **18,755, 19,517, 18,931** | 18,272, 21,238, 22,273 |

The goal for a commit was 1,200 µs. PostgreSQL was not run beside these.

## Why

The slowest hundredth of requests are those of the one or two gateways whose hosts are short of processors. Such a host gives its machine a share, and what the machine can carry is that share over the cost of a commit.
**A gateway's machine now needs about a third more.** At 2,000 commits a second, in cores:

| | 0.3 | 0.2 |
|---|--:|--:|
| workers | 2.5 | 1.9 |
| proxy | 0.14 | |
| journal's leader | 0.24 | |
| switch | 0.27 | 0.37 |
| load generator | 0.7 | 0.7 |
| the whole machine, with the tunnel that carries its packets | 4.7 | 3.6 |

The workers' time in the kernel is as it was. Their own code takes 27% more, and no function accounts for more than a seventh of that. It is this release's features: limits on every statement, statistics, forecasts, routines and levels of isolation.

## What else filled

- **Too few checkers.** With three, at 28,000 commits a second, the hot event's was at 95% for the eight seconds that placement took to relieve it, and the p99 was 120 to 290 ms. With six it was 70 from the start.
- **The gateways' caches.** Thirteen gateways each tried to load the wallets and the seats. One brought in 1.3 million rows for 96,000 hits, and the routers' work rose by half. [The cache](a-cache-at-the-gateway.md) now asks more of a table the more gateways there are.
- **Width.** With 48 journals and 300 subscribers on 91 machines of mostly four cores, 20,000 commits a second kept 218 of 376 cores busy, half of them in the tunnels, and 40,000 missed the limit at 214 ms.
  Such a gateway has too little to say to any one peer to fill a packet. Sending the journals' reports through the switch again, and a budget of 16,000 packets in place of 42,000, took the median at 40,000 from 75 ms to 54, on hosts that were also calmer.
  So the budget now follows a machine's cores, and journals bypass the switch only while they are few. **A wide cluster wants few large machines.**

## Wrong guesses

- **That gateways' straying from their home replicas was costly.** They do stray: at full width each sent packets to all 20 storage machines. But with the selector's margin widened by 0, 1, 3 or 20 mean deviations, taking turns on 164 cores, commit p99 was 196, 189, 211 and 197 ms.
- **That short slices from the kernel's scheduler would help the small roles.** No variant was better twice.
- **That fewer cuts would save a gateway work.** With a tick of 1, 2 or 3 ms the gateways used 29.8, 29.9 and 29.9 cores.

## Still to try

1. A build that is guided by profiles of other workloads. That took a fifth off the gateway's own code in 0.2.
2. Fewer allocations and copies for each statement, which are a seventh of a worker's own code.
3. Moving a journal's leader off a starved gateway's machine.
