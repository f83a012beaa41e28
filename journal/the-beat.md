# The beat

**The problem.** Journals' batches, cuts and rounds of snapshots each ran as fast as they could. A wake-up costs 25 µs and a sync over 100, so a third of the load burned four fifths of the processors.
**The decision.** Each request carries a *patience*, which follows how soon its clients come back. Shared work is done once in a period that all recent patiences allow, and only while requests overlap.
**The number.** On 32 cores, the checker, journal, router and sequencer take 240 µs for a commit of `peak` in place of 465, and 420 in place of 1,200 at a third of the load. The p99 fell too.

## Who can wait

Load alone cannot tell. Sixteen clients in a closed loop and a thousand that think make the same rate, but a wait of 2 ms costs the former a quarter of their throughput, and the latter nothing.
So each connection notes when it last began and last committed, and the patience is an eighth of a thread's geometric mean of those gaps. A closed loop thus loses a sixteenth at most to each kind of wait.
At saturation its gaps grow, and so does the beat, just when processor time is what it lacks.

Three kinds of request must not wait, although their clients seem patient.

| who | how it is told | what happens |
|---|---|---|
| A lone client that thinks, or takes a pool's connections in turn | No request has met another for 25 ms | There is no period |
| A commit that had to queue for a row, or for whose row a checker has named a waiter | The append says so | Its batch leaves at once, and the journal tells the sequencer to cut at once |
| Any snapshot but a transaction's first | Its patience is zero | It goes around the proxy. Only if such requests are frequent does the proxy give up its beat |

A waiter that comes after its holder's append does not hurry it. That would take a further message, for half a period at most on average.

With one busy journal, its batches pace the cuts. With several, cuts fall on multiples of the period, and each journal sends its batch one replication earlier, by its own measure of that.
We first meant to take the phase from the wall clock, but the clocks of rented machines differed by tens of milliseconds. So a journal learns the sequencer's clock from an echo, four times a second.

## What it gained

`benchmarks/onsale/cost.py BINARY --accounts 300000 --events 20 --seconds 4 --rate 3600 --up='--beat N' --shops`, on an otherwise idle virtual machine of 32 cores, in turns, as an ordinary role.
The three later columns are one binary, 8ed1c32a, so they show the beat by itself. Every audit was clean. The host was busy during the third round, and somewhat during the first.

| | e0bd83f0 | no beat | 4 ms at most | 8 ms at most |
|---|--:|--:|--:|--:|
| **`peak`, commits a second** | 10,338 / 10,690 / 5,760 | 9,261 / 11,454 / 8,159 | 12,431 / 12,549 / 11,771 | 14,760 / 13,668 / 12,364 |
| p99 of commits, ms | 60 / 59 / 102 | 61 / 48 / 65 | 38 / 34 / 46 | 36 / 34 / 40 |
| µs for a commit | 2,072 / 1,989 / 2,888 | 2,143 / 1,885 / 2,287 | 1,670 / 1,672 / 1,727 | 1,417 / 1,539 / 1,688 |
| … in the four small roles | 471 / 467 / 563 | 465 / 448 / 470 | 259 / 261 / 267 | 220 / 239 / 256 |
| **At 3,600 a second,** µs | 4,890 / 4,800 / 4,559 | 4,539 / 4,834 / 4,178 | 3,422 / 3,611 / 3,478 | 2,926 / 3,163 / 3,253 |
| … in the four small roles | 1,353 / 1,331 / 1,177 | 1,200 / 1,385 / 1,034 | 603 / 629 / 605 | 385 / 422 / 449 |
| median of commits, ms | 9.6 / 9.1 / 16.6 | 12.6 / 6.0 / 25.1 | 8.7 / 8.8 / 8.7 | 10.2 / 10.7 / 10.8 |
| p99 of commits, ms | 24 / 26 / 38 | 31 / 18 / 58 | 15 / 15 / 15 | 21 / 22 / 22 |
| **`hot`, commits a second** | 14,254 / 14,247 / 11,053 | 14,905 / 15,271 / 12,924 | 15,364 / 16,938 / 14,720 | 15,189 / 17,924 / 14,815 |
| **A lone checkout, ms** | 3.95 / 3.87 / 2.96 | 3.30 / 3.11 / 3.38 | 3.02 / 3.41 / 2.96 | 3.53 / 3.41 / 3.06 |

`hot` gains least, since so many of its commits are waited for.

## Naps

That left the gateway with 70% of the cost, and twice as dear at a third of the load as at saturation. Its 16 threads each woke for every message, and a session cannot move to a busier thread.
So a thread with a crowd of patient clients now sleeps through its messages for up to 1.5 ms, unless one of its transactions holds up another.

The method is the same, on another such machine, with `--events 30 --shops box-office storefront`. The later columns are eb19ae50, which also has lowered reads. Every audit was clean.

| | e0bd83f0 | `--beat 0` | `--nap 0` | beat and naps |
|---|--:|--:|--:|--:|
| **`peak`, commits a second** | 9,434 / 10,122 / 10,651 | 12,062 / 11,100 / 13,309 | 14,200 / 15,318 / 15,486 | 16,609 / 14,064 / 16,280 |
| p99 of commits, ms | 81 / 65 / 58 | 52 / 55 / 48 | 41 / 43 / 37 | 38 / 42 / 42 |
| µs for a commit | 2,294 / 2,086 / 2,006 | 1,686 / 1,763 / 1,585 | 1,433 / 1,341 / 1,352 | 1,266 / 1,443 / 1,294 |
| … in the four small roles | 516 / 491 / 468 | 377 / 392 / 379 | 241 / 223 / 227 | 202 / 230 / 215 |
| **At 3,600 a second,** µs | 5,031 / 4,895 / 4,854 | 4,567 / 4,552 / 4,645 | 3,011 / 2,782 / 3,045 | 2,134 / 2,191 / 2,265 |
| median of commits, ms | 8.8 / 8.6 / 8.4 | 5.8 / 8.7 / 6.2 | 10.7 / 10.5 / 11.0 | 18.9 / 19.0 / 18.9 |
| p99 of commits, ms | 33 / 23 / 24 | 18 / 21 / 18 | 22 / 21 / 22 | 30 / 31 / 31 |
| median of reads, ms | 1.9 / 1.9 / 1.8 | 1.6 / 2.3 / 1.7 | 2.0 / 2.0 / 2.1 | 4.3 / 4.3 / 4.3 |
| **`hot`, commits a second** | 13,245 / 13,006 / 14,630 | 14,038 / 14,622 / 15,622 | 15,448 / 16,162 / 15,970 | 15,586 / 15,597 / 15,476 |
| **A lone checkout, ms** | 3.90 / 4.33 / 4.19 | 2.59 / 3.70 / 3.15 | 2.96 / 2.93 / 3.24 | 2.57 / 2.99 / 2.82 |
| **`box-office`, checkouts a second** | | 741 / 867 / 947 | | 869 / 927 / 924 |
| **`storefront`** | | 1,114 / 1,379 / 1,369 | | 1,276 / 1,478 / 1,602 |

A commit costs 0.45 of e0bd83f0's at a third of the load, where the goal was 0.50. **At saturation it costs 0.62, and the goal of 0.40 is missed:** the gateway alone takes 0.45.

**Naps are a real trade.** At a third of the load they save a quarter of the processor time, and nearly double the median latency. At saturation three runs cannot tell them from none.
They are on for one machine, where the p99 stays under a third of the 100 ms. They are off between machines, where [an earlier try](cold-caches.md) gained little and no time is spare. `--nap 0` is for whoever has idle cores and wants the latency.

Between machines the beat is 3 ms at most, which allows a wide cluster one batch for each cut. One machine played fifteen, with round trips of 7 ms, four of them starved, and the target's contention for each pair of seats.
Over 15 s the p99 of writes was 88 / 93 / 89 ms with that beat, and 90 / 91 / 90 without. That of reads was 34 to 36 either way. No longer beat was tried there, and no other rate.

Three small changes came with the naps, and were not timed by themselves: a turn's lookups choose their replica once, a checker finds a key's table by hashing, and it files its traces 64 at a time.
The checker's 49 to 54 µs without naps are within the noise of the 48 to 56 before.

## Everything together

b5ae17f0 also has the whole of the shorter statements. Each binary came from its own `make build`, on a third such machine, and ran `benchmarks/onsale/cost.py BINARY --rate 3600` in turn: a million accounts, and 8 s for each sale.
Every audit was clean. The host was busier during the first two runs of e0bd83f0, so the third round is the fairest.

| | e0bd83f0 | b5ae17f0 | the medians' ratio | the third round's |
|---|--:|--:|--:|--:|
| seconds that the cores waited for the host | 70 / 33 / 3 | 13 / 4 / 1 | | |
| **`peak`, commits a second** | 9,924 / 9,883 / 11,737 | 16,698 / 18,388 / 19,138 | 1.85 | 1.63 |
| p99 of commits, ms | 62 / 63 / 53 | 36 / 32 / 34 | 0.55 | 0.63 |
| µs for a commit | 2,034 / 2,025 / 1,855 | 1,222 / 1,142 / 1,102 | **0.56** | 0.59 |
| … gateway | 1,303 / 1,306 / 1,179 | 868 / 809 / 777 | 0.62 | 0.66 |
| … storage | 284 / 274 / 255 | 154 / 141 / 140 | 0.51 | 0.55 |
| … the four small roles | 446 / 445 / 420 | 200 / 192 / 186 | 0.43 | 0.44 |
| **At 3,600 a second,** µs | 4,731 / 4,697 / 4,759 | 2,224 / 2,090 / 2,071 | **0.44** | 0.44 |
| median of commits, ms | 9.4 / 8.3 / 7.6 | 18.8 / 18.6 / 18.5 | 2.24 | 2.45 |
| p99 of commits, ms | 21 / 26 / 26 | 30 / 30 / 30 | 1.18 | 1.18 |
| median of reads, ms | 2.0 / 1.8 / 1.6 | 4.3 / 4.2 / 4.2 | 2.39 | 2.60 |
| **`hot`, commits a second** | 12,588 / 13,722 / 15,296 | 17,038 / 18,896 / 19,854 | 1.38 | 1.30 |
| **A lone checkout, ms** | 3.87 / 3.54 / 3.63 | 3.04 / 2.88 / 2.63 | 0.79 | 0.73 |
| **`box-office`, checkouts a second** | 789 / 978 / 950 | 1,004 / 1,007 / 1,013 | 1.06 | 1.07 |
| **`storefront`** | 1,363 / 1,508 / 1,489 | 1,777 / 1,785 / 1,889 | 1.20 | 1.27 |

The goal of 0.40 at saturation is still missed. The gateway alone takes that much.

## Sixty gateways

Each gateway asked all three replicas for snapshots and was sent every cut by both followers. With 60 gateways that works out at 68,000 packets a second for a follower, and [real machines' knee](two-questions-for-real-machines.md) is near 35,000.
Beyond 16 gateways, now:

- Only a gateway with writers is sent the cuts. It asks as a cut arrives, and the answer comes in the next cut's packet.
- A gateway that only reads asks every 125 µs times the number of gateways. A replica answers it once what it has synced is committed.
- Each asks two replicas, and the third only if those are slow or overdue.
- A router hears the leader and one follower.
- If over 32 gateways have writers, cuts come half as often.

[A test](../crates/verify/simulator/tests/beat.rs) counts the packets of 24 gateways that write and 36 that read, with 12 routers. TCP's own acknowledgements are not simulated.

| thousands a second | the leader | the followers |
|---|--:|--:|
| Each gateway asks the two replicas that answer soonest | 46 | 32, 29 |
| A replica that pushes it cuts is allowed one tick more | 25 | 31, 30 |

The first rule was a wrong guess. The leader pushes no cuts to gateways, so its answers never wait for one, and everybody flocked to it.
The leader also gets the journals' reports, which are left out here: 15,000 messages a second from 24 journals, in as many packets as their switches make of them.

## Dozing

An idle cluster of 48 journals and 300 subscribers on one host woke 28,000 times a second: 6,800 times for journals, 6,100 for storage, and 10,000 to measure how starved each node's supposed machine is.

- A journal that has had no append for 2 s sends a tenth of its heartbeats. A gateway that finds the leader silent turns to a follower after 100 ms, and the followers then wait 150 ms more.
  With the leader frozen just after a heartbeat, a simulated commit takes 324 ms, against 323 in a journal that never dozes.
- A storage node that has had no request for eight cuts takes its stream every 64 ms. After 2 s without changes either, it takes it every 300. The next read waits for a round trip to the router.
- The driver only ever set its timer earlier, so nearly every batch was followed by a needless wake-up. It now sets it later too, if it would ring before the next turn is likely.
- On one host, only the lookouts of checkers, sequencers and gateways still wake often.

By [`idle.py`](../benchmarks/onsale/idle.py), that cluster keeps 0.65 / 0.65 / 0.66 cores busy, in place of 1.79 / 1.85 / 1.77. **That is 0.36, and the goal was a third.**
Journals fell from 0.59 to 0.12, storage from 0.79 to 0.26, the sequencer from 0.18 to 0.11 and routers from 0.16 to 0.09. The gateway and the checkers stayed at 0.08.
What the strides of 64 ms save a wide cluster under light load has been counted in the simulator, and not timed.

## Wrong guesses, and what was left out

- **That one impatient request should quicken the beat.** Each thread asks for a snapshot now and then for its own bookkeeping, which kept the proxy at 1,640 rounds a second. With those made patient, and the rare impatient ones sent around the proxy, it made 720.
- **One message for many lookups.** Framing and decoding single lookups costs storage 3 µs of a commit, and they already share one write. What the gateway spent was in choosing a replica for each, so it now chooses once for each range and turn.
- **No thread for the log.** A sync on the node's own thread saves two wake-ups. But if a disk that both followers share stalls, neither answers a heartbeat, and the leader steps down.
- **Direct writes for the log.** A write of 1,500 bytes and its sync took 178 µs of processor time, and 111 with `O_DIRECT`. The difference turned out to be the zeros ahead of the log: written in one piece of 1 MB, they are cached in large units, each of which
  every small write goes over. Written in pages, the same cached write takes 120 µs, and 304 in place of 361 by the clock. So the zeros are written in small pieces.
- **Huge pages, and optimising across crates in `make build`.** [Each gave about 5% of our own code](cold-caches.md), one with stalls and the other with minutes of building. They were not tried again.

## Runs that failed

The test of sixty gateways failed twice on the first rule above, with 60,846 packets at the leader, journals' reports included. It now leaves those reports out, since it does not see the switches merge them, and its limit is 33,000 in place of 35,000.

One of the storm's fixed seeds found [a node that dozed and never caught up](bugs/a-dozing-subscriber-never-reopens-its-stream.md).

The planted bug for answers that wait survived two short searches, of 200 s and of 300 seeds, since few of the storm's clusters count as wide. It now also makes every cluster wide, and seed 67 catches it.

`simulator 20347 -s on-sale` failed on eb19ae50, with three damaged replicas that never healed. The simulator had damaged rows that two of them had yet to flush, and since b5ae17f0 it waits for that.

Keeping each pending lookup in a box of its own added an allocation to every lookup, which failed the test that counts a statement's allocations. The box spares moving 300 bytes in and out of a table, and its gain was not measured by itself.
