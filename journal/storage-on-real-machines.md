# Storage on real machines

## The questions, written before each cluster was borrowed

1. **Where do storage's 660 to 850 µs of a commit go on 32 machines?** One machine shows about 250, and no profiler has run on a fleet. How much of it is misses, and how much is having 50 stores on a machine?
   The smallest cluster that tells is the one on which the figure was taken, since its two trios each carry a hot trio's share of the target when 55,000 commits a second are offered.
2. **What does a cold store spend on a fan's list of orders, from a real disk, and what does a hot one spend over 100 million seats?** The earlier rehearsals had no profiler. Three cold trios that are as full as at 3 TB, and one hot trio, can tell.
3. **Do the first changes pay on real machines, and does the whole script for 3 TB pass?** The same two clusters answer: the 32 machines for the hot trios' share, and the tiers for the load, a destroyed machine, the audit and `verify`.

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
