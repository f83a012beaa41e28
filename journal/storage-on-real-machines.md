# Storage on real machines

**The problem.** Storage was the first role to fill in a sale on many machines, and nobody had profiled it there.
**The result.** On the same 32 machines, a commit costs storage 299 µs at 50,000 a second, where 0.5.0 takes 500. A first sale's worst p99 is 71 to 108 ms, where it was 3.5 s. **The highest rate within 100 ms hardly rose,** since the gateways now set it.

## The questions, written before each cluster was borrowed

1. **Where do storage's 660 to 850 µs of a commit go on 32 machines?** One machine shows about 250, and no profiler has run on a fleet. How much of it is misses, and how much is having 50 stores on a machine?
   The smallest cluster that tells is the one on which the figure was taken, since its two trios each carry a hot trio's share of the target when 55,000 commits a second are offered.
2. **What does a cold store spend on a fan's list of orders, from a real disk, and what does a hot one spend over 100 million seats?** The earlier rehearsals had no profiler. Three cold trios that are as full as at 3 TB, and one hot trio, can tell.
3. **Do the first changes pay on real machines, and does the whole script for 3 TB pass?** The same two clusters answer: the 32 machines for the hot trios' share, and the tiers for the load, a destroyed machine, the audit and `verify`.
4. **What does the sale make over 3 TB now, from its first second, and does the load end with no operator?** The disks alone need 129 cold machines, and `plan` adds 103 larger ones for the target's rate.
5. **Is the highest rate within 100 ms on 32 machines twice that of 0.5.0?** Both must run on the same machines, in turn.

## Before any change

The build was that of 840e1e2c, with a stale profile. The machines were virtual and taken as they came, with TLS, an ordinary role, pausing journals and a frozen subscriber. Every round counts from its first second. Each row is one run.

### 32 machines

The stock was 30 million accounts and 120 million seats, from `generate`. Each gateway's generator had 4,000 connections. The rounds lasted 14 s, and a rule begins a fresh cluster on the same machines.

| stores | offered | commits/s | commit p50 / p99, ms | read p99 | storage: cores, µs a commit | gateways, µs |
|--:|--:|--:|---|--:|---|--:|
| 300 | 30,000, the first sale | 29,781 | 32 / 100 | 246 | 18.8, 631 | 745 |
| 300 | 30,000 | 29,518 | 31 / 77 | 315 | | |
| 300 | 30,000 | 29,397 | 46 / 130 | 835 | 19.9, 676 | 790 |
| 300 | 60,000 | 55,116 | 118 / 2,048 | 10,076 | 22.7, 413 | 595 |
| — | | | | | | |
| 48 | 30,000, the first sale | 29,506 | — / 64 | 49 | 7.6, 258 | 757 |
| 48 | 30,000 | 29,576 | — / 93 | 114 | 14.1, 478 | 771 |
| 48 | 60,000 | 56,912 | — / 287 | 10,076 | 12.1, 213 | 572 |

Storage's 20 cores at 30,000 a second were three things of about equal size. We had expected misses to be the largest, and they were the smallest: 12,000 a second of 440,000 reads.

| | cores | how we knew |
|---|--:|---|
| Compaction | 5.7 to 6.5 | `perf` on all six machines. It is also the whole difference between the first two sales on 48 stores |
| Having 50 stores on a machine, and not 8 | About 6 | The difference between the clusters. It is 100,000 more turns a second, at 60 µs each |
| The work itself | 7.6 | The first sale on 48 stores |

- **The first sale no longer collapses.** That is the gain of [the rules against overload](five-rules-for-overload.md). Release 0.5.0 had taken 9 to 10 s at the readers' p99.
- **The slow reads waited for a connection,** 782 of 835 ms. Two of the eleven gateways' hosts withheld half of their time, so the other readers' gateways had 65,000 reads a second each. At 28 ms a read that takes all the 2,000 connections that a generator has for reading. Their processors were half idle.
- **At 60,000 the buyers' gateways were full,** at 80 to 88% busy, and storage was not.

### The tiers

Nine cold machines of four cores had 179 million orders, and three hot ones of eight cores had 100 million seats, in eight stores each. 11,500 commits a second are those cold machines' share of the target.

| | commit p50 / p99, ms | read p99 | storage, µs a commit | echo p50 / p99 |
|---|---|--:|--:|---|
| The first sale, of 22 s | 30 / 182 | 136 | 1,345 | 1.8 / 15 |
| The second | 26 / 62 | 35 | 1,099 | |

A checker's host withheld 40% in the first. The cold machines were half busy, and their profile was flat: the stores' own threads and the switch took 48%, readers of the disk 14%, and compaction 9%. In the first sale, fills that nobody had asked for took 22% and page faults 7%.
So the cold tier needs no redesign. The load took 240 s, although seven of its twelve parts were done after 143, since one trio lagged.

### What went wrong

The first cluster was borrowed in vain, for 6 core-hours: a brace in our script had been rehearsed with another list of hosts. And the profiler on 32 machines began too early, so that it had only the sale's first second or two. Its share for compaction is therefore too high, and only the cores count.

## After the first changes

The build was b4ac7404, optimised but without a profile. It had [less compaction and cheaper misses](a-cheap-miss.md), [hot parts in the gateway's cache](hot-parts-in-the-cache.md), and [the new load](a-load-that-ends-by-itself.md).

### 32 machines

`plan --rate 60000` laid them out, which gives 13 gateways in place of 11, and each generator had 10,000 connections. The day was calm: the echo took 1.8 ms, and 7 at the p99. So only the processor's time compares with the rounds above.

| offered | seconds | commits/s | commit p50 / p99, ms | read p99 | storage: cores, µs a commit | gateways, µs |
|--:|--:|--:|---|--:|---|--:|
| 30,000, the first sale | 15 | 29,586 | 22 / 50 | 29 | 18.6, 628 | 874 |
| 60,000 | 20 | 58,008 | 34 / 135 | 81 | 22.1, 382 | 649 |
| 45,000 | 8 | 44,220 | 28 / 77 | 39 | | |
| 75,000 | 8 | 68,494 | 55 / 376 | 627 | 23.8, 347 | 605 |
| 90,000 | 8 | 72,665 | 219 / 1,802 | 947 | | |

**Compaction and misses were gone from the profile, and storage took as many cores as before.** We had expected six fewer. It now made 167,000 turns a second, where it had made 148,000, and this build lacks optimisation across crates. What is left is the turn: 130 µs, for 4.5 reads and 5.6 writes.
Two machines with the same work took 2.4 and 4.1 cores, so the hosts differ by more than most changes gain.

Each of the two trios carried 29,000 commits a second, and 36,000 in the last round, without a queue at storage. That is more than a hot trio's share of the target.

### The tiers

The load took 125 s, and all sixteen parts ended within a second of each other. The first sale, at 11,500 a second, had p99s of 72 ms for commits and 163 for reads, and cost storage 677 µs a commit in place of 1,345.
A cold machine was destroyed during a sale of 8,000 a second, and the cluster was healthy 88 s later. No request failed, and every order was found.

**Then the rehearsal failed.** In the last seconds of the healing, placement began to move a large table to the hot tier, until those disks were full. Cold stores ran out of disk too, stores crashed again and again, and neither the audit nor `verify` ended within 460 s.
We had not been watching, and so paid for nine minutes of that.

The table was the index of orders, which had earned the hot tier and grew on the way. [Placement now allows for that](moves-that-pay.md#an-index-filled-the-hot-disks).

**The second rehearsal passed,** on bbf88ad5 with a fresh profile. The load took 88 s, healing 76 s, and the audit and `verify` 127 s together. Its first sale had a commits' p99 of 338 ms, since the host of one of its two checkers' machines withheld 56%.

## Beside 0.5.0

The two builds took turns on one set of 32 machines, each time in a fresh cluster: a485f897, then 3c6d0995, then a485f897 twice more. Both were built by `make build`, and both had the layout of `plan --rate 60000`, six buyers' gateways and 10,000 connections at each generator.
The hosts of three or four of the 13 gateways withheld 43 to 59% of their time throughout, and one storage machine's about half. The echo took 2.2 to 3.1 ms, and 24 to 31 at the p99. Rounds lasted 15 s, and 0.5.0's first sale 25.

| offered | 0.5.0: commits/s, worst p99 in ms | storage, µs | the first new cluster | storage, µs | the second | storage, µs |
|--:|---|--:|---|--:|---|--:|
| 30,000, the first sale | 27,504, **3,543** | 1,083 | 29,604, **108** | 448 | 29,760, 71 | 384 |
| 30,000 | 29,566, 71 | 752 | 29,470, 68 | 462 | 29,608, 68 | 431 |
| 30,000 again | 29,413, 67 | 728 | | | | |
| 38,000 | 37,152, **140** | 629 | | | | |
| 45,000 | 43,813, **712** | 576 | 43,843, **288** | 350 | 43,943, **136** | 316 |
| 52,000 | 49,862, **315** | 500 | 48,972, **1,587** | 329 | 49,706, **379** | 299 |
| 60,000 | 56,577, **968** | 454 | 55,831, **2,949** | 294 | 48,279, **3,133** | 302 |

The third new cluster held 36,000 a second for three sales of 120 s, with worst p99s of 92, 59 and 63 ms. The first was its first sale. A commit cost storage 397 to 435 µs there.

- **Storage takes 55 to 66% of what it did,** and is under 300 µs only from about 50,000 a second, which does not hold 100 ms. About 11 of its 15 cores do not depend on the rate. They are the turns of 300 stores.
- **The aim of twice the rate is missed.** 0.5.0 held 30,000 and not 38,000. The new build held 36,000 and not 45,000. On the calm day above it had held 45,000, and made 58,000 with 135 ms. The buyers' gateways are 75 to 80% busy from 45,000 on, and cost what they did: 640 µs a commit against 644.
- **At 60,000 the new build was worse than 0.5.0 in both rounds, and we have not shown why.** In the first a fourth gateway's host withheld 47%. In the second a checker's host withheld 46%, and gateways waited for its window. 0.5.0's round had neither. The new rules of admission are the other suspect, and one round of each cannot tell them apart.
- **A first sale is like a warm one.** The three had worst p99s of 108, 71 and 92 ms, and the sales after them 68, 68 and 59. No request failed.

### A lost machine

At 25,000 a second, all processes of one storage machine were killed. The cluster was healthy after 98 s, where 0.5.0 had taken 96, so [the quicker lending](lent-tables.md) did nothing here. It had only 1.8 GB to copy, for 50 stores.
Readers no longer starve: their worst second had a p99 of 269 ms, where it had been 7.6 s. But for five seconds, from 47 s after the loss, the commits' p99 was 100 to 399 ms, against about 40 before.

## What each change gained by itself

| change | gain | how it was told apart |
|---|---|---|
| The rules against overload | The readers' p99 of a first sale, from 3.5 to 10 s down to 246 ms | The first cluster above had only those |
| Less compaction | About 6 cores of 20, or 200 µs at 30,000 a second | Its threads in the profiles before and after |
| The denser cache, and warming without rests | Misses, from 14,000 a second to 361 | The stores' counters, at 55,000 to 58,000 a second |
| Hot parts in the gateway's cache | Lookups, from 15.7 a commit to 13.5 | The gateways' counters |
| A fresh profile, and optimising across crates | Storage, from 382 µs to about 300 | Only between days, and with fewer wake-ups for patient reads. [On one machine](a-stale-profile-cost-a-fifth.md) the profile is worth a fifth |
| A store for each hot core | Not measured by itself | |

## Not tried

- **Fewer wake-ups.** All six storage machines ran at the switch's budget of 30,000 a second. We reckon that 20,000 would save 3.5 cores, and hold each of a buyer's lookups 0.3 ms longer.
- **More machines for the gateways.** Eleven of the 32 run the sequencer, routers and journals' followers, and their processors are mostly idle.
- **New figures for `plan --rate`.** Its 32 machines for 60,000 come with warnings that they have about six tenths of what that rate needs, and 36,000 is what they held. So it is about right at this width, with nothing to spare on a bad day. At 232 machines it is not.

These clusters took 208 core-hours in all.
