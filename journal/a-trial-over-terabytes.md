# A trial over terabytes: generating, verifying and auditing

[The rehearsal on full disks](small-trials-for-0.5.md#the-rehearsal-on-full-disks) did not pass. Its stock was a backup that would be 2.2 GB at full size, `verify` gave no verdict in 200 s, and healing was not seen to end.
This page has the first two, and the audit. [Lent tables](lent-tables.md) has the healing.

The figures are single runs of an optimized build. Ten hosts on loopback shared four cores with other work, and six had a store of 128 MB. The data was 3 million orders of 1,080 bytes (3.2 GB), 100,000 accounts and 40 events.

## The starting state comes from nothing

| option | verdict |
|---|---|
| A backup of the empty tables, with the stock as further generated rows | The smallest change. But it must still be made beforehand and carried to every machine, and the merge of two sources stays |
| Make the tables in the open cluster, close it, and attach only their keys | **Kept,** as `ledgerline generate`. `restore` lost its three hidden options and the merge |

**A bucket is too large a unit of work.** 3 TB has 12 GB in each, which is minutes on one core, and 256 builders leave 344 of 600 cores idle. So a restore's cursor now belongs to a *span*, and a generated bucket has one for about 384 MB.
A generator can begin at any key, by bisecting its rows' numbers. So a span or a resumed load makes no rows in vain.

| who takes a span | verdict |
|---|---|
| Whoever draws its number from a counter | Not built. 768 parts would queue for one row at the start, and each would send files to every store |
| A fixed share | A lost or starved machine holds up everybody |
| Its own share, and then the next part's from the far end | **Kept.** A part talks to a few stores. Parts 0 and 1 also take over any span that has stood still for 20 s |

At first a helper knew a begun span by its cursor having moved, which is after its first file. Each store then got 15 of its 128 files twice. A builder now leaves an empty claim before it begins.

## Why verify gave no verdict

This is from reading, since the machines were gone. There were four causes, and the first alone suffices.

1. **One silent replica threw away the whole round.** The lost machine was still a replica of its unhealed ranges. So every store read everything, and then all began again, ten times.
2. A store that refused one range, as after a move, was never asked about its later ones.
3. Each store had one question at a time, for 2 MB of rows. That is one thread of its two, less the round trips.
4. It printed nothing until the end.

Now a round keeps the ranges that agreed, and the next has only the rest. A store reads a range a second time only once all its replicas have given their digests.
With no clients about, a store reads four ranges at once, and answers once for up to 250 ms of pages. At 2 MB an answer, 3 TB would have been 4.5 million round trips of one process, which is over two minutes of its machine's packets.

`verify` took 11 to 14 s, and 3.8 processor-seconds for a GB of each copy. So a machine of four cores with 17 GB of files, which hold 65 GB of rows, should take about a minute.

## The audit

It cost 25 processor-seconds for a GB of orders, where one pass over them costs 3.9. For 2.56 billion orders that would have been 69,000 s, or two minutes of all 600 cores if nothing else went wrong.

| cause | s/GB | cure |
|---|--:|---|
| It passed over the orders twice, for the paid ones and for their number | 3.9 | The index of accounts counts them, for 0.4 |
| Pages queued for so long that gateways asked other replicas too. A connection has a page of each of 256 buckets under way, which is two seconds of one core | 10 with one connection, 17 with two | One connection beside each gateway. At full size that queues for a quarter of a second |

The second cause remains for any crowd of reports: once the stores' queues pass two thirds of a second, a third of the pages are read again elsewhere.

## The whole trial, in small

`benchmarks/fleet/history.steps` ran on the ten hosts with 4 million orders, at 300 commits a second.

| step | result |
|---|---|
| Generating 4.3 GB | 34 s, for 3.6 GB on disk |
| Healing | 44 s from the kill, of which 30 are the wait. About three quarters of the bytes on disk went as files. The sale ended before the copying began |
| The audit and `verify` together | 52 s. Both passed, and all 25,511 acknowledged commits were found |

Another run had 300 parts for 1.6 GB. Four were killed, part 0 among them, and so was a storage machine. The cluster opened after 38 s with every row, and `verify` waited for the repair and passed. A part took 55 MB of memory.
Other commands begin by asking every node how it is. For 768 parts that would be nearly a million connections, so `generate` does not.

On real machines the rehearsal then passed with 108 GB: generating took 145 s, healing 92 s from the kill, the audit 114 s, and `verify` 246 s beside it. That `verify` took four times the estimate above, which is not explained.

**Two parts took over one span at the same moment,** in a run of the suite, and neither got further for two minutes. Each attached again, and so spoiled the other's claim, before that one's rows were safe. A test with slow disks fails with the same words. A run that has been overtaken now waits for its rival.

## The questions for real machines

1. **Does the script pass with [tiers](hot-and-cold-machines.md)?** They have never met a real `generate`, or full disks. The smallest cluster that can tell has three cold trios, each as full as at 3 TB, and one hot trio.
2. **What does the sale make over 3 TB, and how long do loading, healing and checking take?** The disks alone need 129 cold machines.

## The rehearsals with tiers

Each had nine cold machines of four cores with 17 GB each, and three hot ones. That is 179 million orders, or a fourteenth of the trial.

**The first passed, but its first sale collapsed.** Generating took 156 s, healing 137 s from the kill, the audit 84 s and `verify` 189 s. At 8,000 commits a second the first sale had a median of 4.8 s, and the third held 100 ms through the loss of a machine.
The edge between the tiers had crept on by one id every 12 s, and each step cut and moved 256 ranges, until there were 2,885. A range that moves away leaves a tombstone, RocksDB's estimate gives that about 700 bytes, and placement took those for a new small table. A store now looks for a row before it names a table.
Our first guess was that the estimate counts a whole block for keys between two tables. A test with RocksDB showed that it does not.

The second rehearsal ran two clusters side by side, with one store on each cold machine and with two. Their edges stood still.

| stores on a cold machine | 8,000 offered: commits/s, worst p99 | 11,500 | with old orders opened, 8,000 | 11,500 |
|---|---|---|---|---|
| One | 254, 6.4 s | 1,926, 4.8 s | 7,858, 233 ms | 11,191, 2.7 s |
| Two | 7,969, 284 ms | 11,389, 1.4 s | 7,948, 130 ms | 11,368, 252 ms |

The rows do not compare well. With two stores the index of orders had gone to the hot tier during a pause in its growth, and with one it went there during the sale. At full size it would not fit. The rehearsal showed three more faults:

- **A fan's list has 85 rows, and a short scan has 64.** Long scans got one slice in each turn of a store. A busy store has about ten turns a second, so lists queued for seconds, and gateways asked all three replicas for each.
- **A turn took 1,024 reads, whatever their rows.** That is over 100 ms of lists, and the stream gets only 16 KB between two turns. So stores fell behind, and writes were held back.
- **Growth was measured over ten seconds,** and a load pauses for longer.

Long scans now get as many rows as the turn's short scans took, a turn ends after 2,048 rows, and growth is also measured over a minute. `plan` gives a cold host a store for every two cores.

A third rehearsal had those changes, two stores on each cold machine, and the index on the cold tier. It did not collapse: 4,993 commits a second had a worst p99 of 90 ms, 7,991 had 152, and 11,492 had 343.
One of its stores fell behind during the load, and 16 GB were copied again over two minutes. We took that for a price, and it was a warning. [The trial itself](the-sale-over-three-terabytes.md) has its own page.
