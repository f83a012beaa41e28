# Long work rests beside traffic

[One share for all long work](checkouts-come-first.md) has replaced this rule.

**The problem.** On six cores, a report or an index build beside a sale raised the sale's p99 by up to nine times.
**The decision.** Beside traffic, long work goes in small steps, and rests after each for up to five times as long as the step took.
**The number.** On six cores a report's effect on the p99 of reads fell from 4.2 times to 1.7. On 32 cores all four kinds of bulk work stay within 1.2 times, but nearly did before, and the work takes over five times as long.

## Where the sale waited

We suspected journals, routers and epochs. But the mean wait of every stage rose together, by a third to a half, which is what a fuller machine does. An index build that was already "gentle" still ran flat out, in a closed loop.
A report added something of its own: its thread of the gateway never paused, and a wave of 65,536 rows was decoded in one turn.

So the rule is at the source, and is the same for all. A step is a slice of the thread once a statement has had 10 ms of it, or a batch of a load or a build. The rest grows with the thread's transactions: it equals the step at 200 a second.
A long scan asks for 256 rows at a time. Copies need no such rule, since they now [pass no node's thread](beyond-memory.md), and the threads that make them are niced.

## Measured

Each cell is the p99 of reads, and then of commits, over that of the same run's second spell alone. The first spell alone follows the loading of the data, and is often the worst of all.

| | a report | an index build | a load | a rebuild |
|---|---|---|---|---|
| Six cores, 600 commits/s: before | 4.2, 2.7 | 1.8, 1.7 | 1.5, 1.6 | 1.0, 1.3 |
| Rests after slices, and waves of 1,024 rows; a quieter hour | 1.7, 1.6 | 2.7, 2.6 | 1.8, 1.7 | 1.6, 2.0 |
| The same at 1,200 commits/s | 1.4, 1.4 | 2.2, 2.2 | 1.2, 1.3 | 0.9, 1.1 |
| Also waves of 256 rows, and smaller batches | 1.1, 0.8 | 2.2, 1.8 | 0.9, 0.9 | 1.3, 1.2 |
| Also storage's background threads at idle priority | 0.8, 0.8 | 1.7, 1.5 | 1.0, 1.0 | 2.8, **32** |
| Rests after batches too, as it is now; a noisy hour | 3.1, 2.2 | 1.6, 2.0 | 1.6, 1.8 | 2.8, 2.8 |
| 32 cores, 6,000 commits/s: before | 1.1, 0.9 | 1.3, 1.0 | 1.1, 1.0 | 0.9, 0.8 |
| As it is now, median of [three](earlier-figures.md#beside-a-sale) | 1.2, 1.1 | 1.2, 1.1 | 1.2, 1.2 | 1.1, 1.2 |

All but the last row are single runs. The six cores shared a machine with builds, and the sale's own p99 ranged from 5 to 107 ms, so only the report's gain is clear.
**The rests after batches have not shown a gain of their own**, and should be tried again on a small quiet machine, or come out.

Smaller steps alone did nothing for an index build, since a closed loop just takes more of them. Idle priority did harm. We take it that a starved thread held RocksDB's mutex, or a flush that the stream was waiting for.

## The price

Beside that sale on 32 cores, a report of 2.0 s and a build of 2.1 s did not end before the sale did, 10 s later. A long statement also keeps its locks for longer.

## Only while answers are late

Ten transactions a second were enough to set the rule off. So an index of 500,000 rows took 45 s in place of 1.7 beside 5,000 reads a second, with two thirds of the processors idle.

Long work now goes at full speed until one in twenty of its thread's answers takes over 10 ms. Clients' waits show a shortage at any stage and on any machine, which the gateway's own load would not.
Each return to full speed that makes answers late doubles the time until the next, up to 32 s. On a fleet whose answers take 10 ms anyway, the work is as gentle as before.

That index, on eight cores, in seconds:

| | alone | beside the reads |
|---|---|---|
| Gentle only while answers are late | 1.8, 1.7, 1.4, 1.5, 2.0 | 8.1, 2.2, 5.5, 5.4, 5.3 |
| The same, with the gateway's cache on | 1.7 | 1.6 |
| Also a middle gear of 1,024 rows a batch beside prompt clients. Not kept | 2.1, 2.3, 2.3 | 66, 53, 40 |

The aim is twice the time alone, and without the cache the median is 3.6 times. We take it that full speed itself makes answers late for a window or two. We did not trace why the middle gear was so much worse.
The sale's p99 beside long work has not been measured again under this rule.

## Small batches beside prompt clients

At full speed, eight batches of 32,768 entries were under way. A fresh read waits until storage has applied every earlier commit, and storage looks ahead only of an epoch above 4 MiB.
We tried other sizes with the rests switched off, on eight cores of a busy machine. Each row is one cluster, with two builds beside the reads.

| batches under way, and their rows | alone, s | beside the reads, s | the readers' p90, ms | their p99 |
|---|--:|--:|--:|--:|
| 8 of 32,768, as before | 1.5 | 2.9, 2.9 | 138, 147 | 285, 312 |
| 4 of 1,024 | 2.6 | 4.4, 4.4 | 6.6, 5.2 | 16, 11 |
| 2 of 2,048 | 2.9 | 5.1, 5.1 | 5.7, 5.0 | 14, 14 |
| 4 of 512 | 3.2 | 4.7, 5.0 | 5.5, 5.1 | 14, 13 |
| Looking ahead from 256 KiB on: 8 of 32,768 | 1.5 | 2.7, 2.4 | 20, 12 | 62, 93 |
| The same, with 4 of 8,192 | 2.1 | 3.7, 4.4 | 14, 6.1 | 47, 41 |
| The same, with 2 of 32,768 | 1.2 | 4.6, 4.8 | 4.7, 4.4 | 27, 18 |

Beside any clients, a build now has eight batches of 512 rows, or more rows between regions. Alone it is as it was. Each prompt window at full speed also takes an eighth off the next pause.
Without that, a late window now and then doubles it up to 32 s, which may be what ruined the middle gear above.

With both changes and the rests, on eight quiet cores, the index took 1.0 to 1.3 s alone, and 6.2, 3.5, 2.5, 3.8 and 10.1 s beside the reads. In the first two of those, the readers' p99 was 10 and 8 ms.
So the stall is gone, but **the median is 3.5 times the time alone, and the aim of two is missed.** e0bd83f0 had not finished after 12 s, and its readers' p99 was under 3 ms.

Looking ahead sooner is the one to try next. We left it, because it would send many more of a sale's epochs down the path that had just [doubled a delta](bugs/a-delta-was-applied-twice.md).
