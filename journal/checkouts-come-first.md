# Checkouts come first

**The problem.** `restore --table` took a sale's p99 from 48 ms to 11 s, and twenty scanning sessions took that of its reads to a second.
**The decision.** All of a thread's long work has one share of processor time. Gateways say whether their clients are slower than usual, and the share follows that.

## What the earlier rule missed

[It](resting-beside-traffic.md) had each long statement rest for up to five times as long as it had worked, while its own thread's answers took over 10 ms.

| gap | what replaces it |
|---|---|
| A restore or a backup runs in a process without clients, so it saw an idle cluster. So did a gateway that only the analysts use | The thread asks up to four gateways every 100 ms, and only while it has long work |
| Each session rested by itself, so six of them filled a thread | One queue and one share for the thread |
| A scan that storage reduces takes nothing of the gateway, and so never rested | Steps are charged for the rows that storage has looked at |
| It tried full speed again and again. One such window of 250 ms spoils the p99 of 25 s | Beside clients the steps are always small, and only their rate changes |
| A commit on one machine takes about 10 ms anyway | Answers are judged against the gateway's usual mean |
| Long statements counted as late clients, and so slowed each other on an idle cluster | Only short statements are counted |

## Choices

- **Steps are charged by their work, and not by their time.** A step's time is mostly round trips, so rests in proportion would have left a load about 0.4 MB a second, and far less between regions.
- **The usual mean rises only while nobody takes more than twice the least share.** Otherwise it creeps up with the work that it is meant to limit.
- **Gateways are asked, and do not announce.** A cluster without long work then sends nothing more.
- **The checker tells a holder after 25 ms that it is awaited.** The request for a preview does that only for exclusive waiters near the head of a queue. A message for every wait would have cost a sale's hot rows.
- **A reader of the row log has a deadline for each step:** half of the time that the last step's changes took to make. No fixed share could promise that it gains.

## Measured

`benchmarks/neighbours/sale.py`, on eight cores of a machine whose other 24 were overloaded by builds. Each cell is the p99 of commits and of reads in milliseconds, in a single run of 6 or 8 s.
The columns differ in build, rate and disk, so compare each cell only with the top of its column.

| beside | before: optimised, 1,100 commits/s, 500,000 rows, on disk | first tuning: unoptimised, 800 commits/s, 200,000 rows, in memory | the same, at a load of over 100 |
|---|--:|--:|--:|
| Nothing | 166, 63 | 35, 6 | 77, 19 |
| 20 scans | 507, 998 | 83, 24 | 87, 25 |
| 20 totals | 330, 993 | 40, 8 | 84, 21 |
| A load | 257, 568 | 79, 16 | 227, 29 |
| A restore | 1,321, 4,854 | 47, 12 | 72, 19 |
| An index build | 399, 1,126 | 49, 11 | 121, 31 |
| A backup | 146, 45 | | 97, 26 |
| Audits | 165, 128 | | 139, 37 |
| A consumer | 202, 52 | | 65, 16 |
| Changes of schema | 440, 1,434 | 40, 7 | 82, 21 |
| A large `DELETE` | 262, 238 | 97, 61 | 134, 54 |

Nothing here was meant to help changes of schema, so their row shows how much of the difference is the first column's fuller machine.

The first tuning let the share grow by a tenth in each period, up to four cores, and shrink by 30% when the mean was a quarter too high. Scans then took whole threads before the share came down.
It now grows by a twentieth, up to two cores, and halves at a fifth. A slice of the thread itself is charged three times over.

## Rests in proportion

A record with faults had three joins of eight rows take 2.6 to 6.8 s. The record was not kept, so the cause is by a reproduction. Its join of a partitioned table by a range reads all 1,600 rows, a few of which have 400 KB.
That passes 10 ms, and each further step then queued behind the debts of the thread's other long work, of up to 2 s each. A fault makes clients late, and so brings the share to its floor.

| | before | after |
|---|--:|--:|
| That join beside 20 reports, on real processes | 60 s, when the reports ended | 0.86 s, unoptimised |
| 200 rows of 32 KB beside two loads, simulated | 10 s | under 0.5 s |

A statement's rests now add up to at most 0.4 ms for each row after 1,000, or a hundred times its work beyond 100 ms. A sale's statement has neither, however starved its thread is, so it never rests.
The first guess was the sample that such a join's plan takes. It did not reproduce the wait. But each of its lookups had the 2 s to itself, so it now shares the statement's, and is cut short when time runs out.

| other options | why not |
|---|---|
| No rests up to 1,000 rows, and all of them beyond | The cliff only moves, and the join has 1,600 |
| Rests that grow with the square of the work | Twenty queries of 50 ms would get five cores |
| 0.1 ms for each row | Built first. Twenty scans of 60,000 rows ended in 6.8 s beside a sale, by that bound and not by the share. The sale's p99s were 71 and 24 ms, against 39 and 11 alone, unoptimised |

## At its size

`sale.py --seconds 8 --rows 600000` on eight quiet cores, optimised, at 2,160 commits a second, in one run. The other 24 cores were overloaded, and shared the disk. This is before the rests were bounded, and before the change below.

| beside | commits' p99, reads' p99, ms | its time idle, and in the sale, s |
|---|--:|--:|
| Nothing | 22, 5.4 | |
| 20 scans | 25, 6.9 | 0.5, over 8 |
| 20 totals | **62, 84** | 1.2, over 8 |
| A load | **49, 12** | 7.8, over 8 |
| A restore | **83, 273** | 2.7, over 8 |
| An index build | 31, 9.3 | 8.6, over 8 |
| A backup | 29, 8.1 | 1.4, over 8 |
| Audits | 31, 9.8 | 4.0, over 8 |
| A consumer | **55, 15** | 4.6, 8.3 |
| Changes of schema | 21, 5.0 | |
| A large `DELETE` | 33, 8.6 | 1.4, over 8 |

No checkout failed, but 39 beside the index build and 65 beside the changes of schema were tried again. The restore gave 46 and 13 ms when it was repeated for 16 s, so its stall was not traced.

**The totals' first waves.** A wave of 256 scans with a condition has storage look at up to 524,000 rows, before the statement counts as long. A thread now remembers what each kind of wave has cost, and beside clients divides one of over 10 ms.
Unoptimised, at 1,490 commits a second, the totals then gave 45 and 23 ms against 39 and 11 alone. So the reads' p99 rose by 2.1 times where it had risen by 15. To divide every wave would have cost each scan of a small table a round trip.

With both changes, optimised, at 2,210 commits a second, in one run:

| beside | commits' p99, reads' p99, ms |
|---|--:|
| Nothing | 29, 8.3 |
| 20 totals | 31, 8.6 |
| 20 scans | 34, 8.8 |
| A load | 44, 6.6 |
| A consumer | 41, 17.3 |

## A load beside a few clients

On eight idle cores, a `COPY` of 46 MB took 32 to 66 s beside about 300 statements a second, where 0.4.1 took a second. That is what the least share gives.
We took it that the usual time of an idle cluster is so short that any work makes it late. So the margin is now the time between two answers, up to 5 ms.
**That did not help:** 45 s against 55 unoptimised, and 66 s optimised on three busy cores. The margin stays, but has shown no gain.

The next guess is untested. Two of those clients call `pg_sleep(0.1)`, so a window's mean swings by several times with no long work at all. The usual mean follows the calm windows, and one late window in 15 undoes the growth of the others.
Lateness would then have to allow for the usual spread too. In the last of those runs, a commit of one row of 300 KB also waited 1.3 s, since a large commit's wait has no bound.

**The cure was to tell few clients from a crowd.** The arithmetic showed two causes, and an allowance for the spread would have mended only one. That load is charged about 3 s. Even with no late window at all, a share that begins at a tenth of a core and grows by a twentieth pays that off only after 5.6 s.

- A gateway says that its clients are *few* while they ask under 800 times a second for each of its threads, or usually have one statement under way for two threads at most. The second rule is for one client in a tight loop.
- Beside few, the share begins at two cores and doubles, so that only lateness in half of all windows holds it down. It falls to a tenth of a core at once when a gateway speaks of a crowd.
- Few clients are late only when eight more of them wait on average, or by 20 ms. That margin narrows smoothly to the crowd's as the rate rises to eight times that of few.
- The rate is the highest of the last seconds, since a crowd that is held up asks less. Few clients that fall silent no longer count as late.

| other options | why not |
|---|---|
| Learn the usual spread | A sale's windows are noisy too, so it would have lost protection. Not built |
| Large steps beside few clients, as in 0.4.1 | Their longest waits would be those of 0.4.1 again. In one unoptimised run, reads waited 0.26 s at most beside jobs in the foreground, and 0.08 s beside small steps, whose jobs took 1.5 to 3.3 times as long |

**Rests by rows now end at 1 s.** A record of the promises found that a count of 21,000 small rows, which takes 20 ms, used its whole allowance of 8 s while a load had the thread's share. Its test gave 9.7 s before, and 0.15 s with both changes.

## On an optimised build, and what it showed

Each row is one run on six cores of a host with a load of about 150, so only the orders of magnitude count. The light clients are the five of `a_load_through_files_stops_no_other_statement`. The other jobs work on 300,000 short rows. Times are in seconds.

| | `COPY` of 46 MB, three times | insert | scan | index | backup | restore | delete |
|---|--:|--:|--:|--:|--:|--:|--:|
| Alone | 3.0, 2.4, 2.5 | 2.6 | 1.2 | 2.1 | 1.9 | 1.9 | 5.0 |
| Beside one client in a tight loop | 3.9, 4.8, 4.3 | 3.4 | 3.4 | 8.6 | 4.0 | 3.2 | 8.0 |
| Beside the light clients | 6.0, 5.5, 5.7 | 5.6 | 5.3 | **25.9** | 4.5 | 3.7 | 16.8 |
| 0.4.1 beside them | 3.1, 2.7, 3.2 | 3.0 | 3.1 | 2.0 | 3.0 | 2.0 | 6.8 |

So most jobs take up to twice as long as in 0.4.1, where the `COPY` took 32 to 66 times as long. The index was not traced. We take it that the host's other work made the clients late.

**The protection of a heavy sale has not been shown again.** The one run of `sale.py` was unoptimised, and the overloaded host gave it 108 commits a second. Beside scans, totals, a load and a restore, the p99s were 0.5 to 1.4 times those of the sale alone, which were 317 and 139 ms. That says little.

**A large commit still waits without a bound.** That test failed in three runs of three, each time only for its row of 300 KB, which waited 2.8 to 3.3 s. With that one session in the foreground it waited 0.45 and 0.58 s, and no probe waited longer.
A commit of over 256 KiB queues for its thread's share. A load in the foreground is charged to that share and never waits for it, so it keeps the debt at its limit of 2 s whenever clients are late.
We had put all of that test's waits down to the stores, and [the first run's 2.9 s](loads-through-files.md#the-load-waits-and-not-the-stream) may have been this too. [A patch](patches/a-large-commit-rests-in-proportion.patch) bounds the wait by the commit's own cost.

## A pause at a payment provider

A transaction kept its permit for up to a second while its client was away. A thread allows 256 permits, and as many more as come back in 100 ms, so pauses of a second held it to about 280 transactions a second.
A permit is now parked between statements, and lapses after 50 to 100 ms there. To give it back at once would have let any number of transactions be under way in an overload.
With 1,000 such clients on one thread, the median wait to begin fell from 999 ms, with a third refused, to 155 and 68 ms with none, on an unoptimised build and three shared cores.

## Not done

- **One large commit.** Checkers and stores take an epoch whole, so a large `DELETE` still stalls the stream at its commit. Pacing cannot help. It needs to be staged beside the table's writers.
- **The first 10 ms of a statement are free,** or 100 ms if it reads few rows. Twenty reports that begin together take 200 ms of their threads before any rests. An order by least work done would end that.
- **Flushes and compactions** that a load causes are held back only by the load's own pace.
- **`CREATE INDEX CONCURRENTLY` still fails the writers that are in flight at its first commit,** at the default level. For a plain index there is a way with no state in which writers only delete.
  Add the index without touching the guards, wait until every gateway has no older writer and no attempt in doubt, empty the index's storage in one commit, and only then fill it. If a gateway is silent, touch the guards as now.
