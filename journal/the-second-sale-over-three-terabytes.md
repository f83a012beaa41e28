# The second sale over three terabytes

**The question.** What does the sale make over 3 TB once [storage is cheaper](storage-on-real-machines.md), counted from its first second? Does the load end with no operator?
**The answer.** Offered the target, it made 89,906 commits and 1,342,254 reads a second, and fans queued until they gave up. Offered 70,000 it served them all while a machine was destroyed, with a worst p99 of 253 ms. **No rate held 100 ms.** Nothing was lost.

The build was bbf88ad5, unpatched, with default settings and a fresh profile. The 232 virtual machines were taken as they came, and had 1,340 cores. The trial took 558 core-hours, of which 92 passed before the first process ran.
It was a bad day: the median host withheld 9 to 12% of its time, where it had been 1 to 4% in [the first sale](the-sale-over-three-terabytes.md), and the worst 55 to 62%.

    ledgerline plan big{1..103},cores=8,disk=25 small{1..129},cores=4,disk=25 --rate 150000 --size 727 --journals 48
    ledgerline generate --accounts 30000000 --events 12000 --history 2560000000 --details 1000 --covering-index
    ledgerline bench peak --connections 10000 --pool lifo --steer --buyers 25 --warm-up 0 --rate 150000

That gave 57 gateways, 18 hot machines with eight stores each, and 129 cold ones with two. The later sales had 6,000 connections and 22 buyers.

## The load

It took 287 s, where it had taken 728, and the cluster opened by itself. But it was not clean.

- **Placement moved 172 GB to even out sizes while the load ran.** That filled the disks of one trio, whose stores crashed and restarted until other moves had made room. It had moved 435 GB by the end of the last sale. [The moves during a load have since been mended](moves-that-pay.md), in placement's model only. Those during the sales are not traced.
- **One of the 204 parts ended with an error,** since those disks were full, and others did its work. Our script took that for the trial's end, so we started its next step by hand, 55 s later. Nobody touched the cluster.

The rehearsals had three cold trios, and showed neither.

## Every round

Journals paused in all rounds. A subscriber was frozen in all but the last. The first sale began 105 s after the load, half of which its clients took to connect.

| offered | seconds | | commits/s | reads/s | commit p50 / p99, ms | refusal p99 | read p99 | echo p50 / p99 |
|--:|--:|---|--:|--:|---|--:|--:|---|
| [**150,000**](../benchmarks/results/232-150000.json) | **120** | The first sale. 16.4 million requests failed | **89,906** | **1,342,254** | 10,035 / 11,960 | 17,531 | 10,363 | 4.1 / 42 |
| 25,000 | 10 | Two disks were full. 137,954 errors | 23,982 | 248,430 | 52 / 292 | 146 | 77 | 3.2 / 28 |
| 40,000 | 10 | 122,982 errors | 38,136 | 397,066 | 57 / 253 | 225 | 88 | 3.6 / 32 |
| 60,000 | 10 | | 56,664 | 601,657 | 57 / 163 | 151 | 158 | 4.1 / 33 |
| 80,000 | 10 | | 73,700 | 794,999 | 69 / 170 | 164 | 118 | 3.9 / 34 |
| [100,000](results/232-100000.json) | 10 | | 90,263 | 994,798 | 67 / 257 | 271 | 110 | 3.7 / 33 |
| [**70,000**](../benchmarks/results/232-healing.json) | **120** | A cold machine is destroyed after 32 s | **65,599** | **699,944** | 60 / 206 | 253 | 94 | 3.6 / 33 |

Fewer commits are made than offered, because a fan whose seats are sold is refused. The errors of the two light rounds were 259,717 of 40001 and 1,219 time-outs. We take them to be writes to the trios whose disks were full, and did not trace them.
**They also spoil the only rounds that might have held 100 ms,** and the money did not pay for another try.

The first sale over 3 TB had been overloaded from 60,000 a second, with p99s of seconds. Now 100,000 were served with 271 ms, on a worse day.

All 22.2 million acknowledged commits were found. **Healing took 106 s** from the machine's end, which misses the 90 that are promised. No request failed meanwhile, and the longest gap between commits was 60 ms. The script printed 149 s, since it counted from another store's silence before the fault.
The audit, which now counts the table itself, was clean with 2,580,510,424 orders. `verify` read 17.4 billion rows, and all 2,922 ranges agreed.

## Where the time goes, at 70,000

The limits are four bare echoes in a row for a checkout and two for a read, drawn from the echoes of the same seconds, and 310 µs of processor time.

| | measured | limit | ratio | the first sale, at 40,000 |
|---|--:|--:|--:|--:|
| A typical commit, ms | 60 | 20 | 3.1 | 4.0 |
| The slowest 1% of commits begin at | 206 | 72 | 2.9 | 2.6 |
| A typical read | 30 | 8.6 | 3.5 | |
| The slowest 1% of reads begin at | 94 | 48 | 2.0 | 2.6 |
| Processor time for a commit, in the database's processes, µs | 4,055 | 310 | 13 | 23 |
| … of which storage | 1,753 | 62 | 28 | 49 |

The hot machines' stores took 26 cores, or 400 µs a commit. The cold ones took 89, much of it for copies of 585 MB a second.

| phase | half done, s | 90% | last | computing | kernel | disk | withheld | idle | why the last were last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|---|
| Starting | 6 | 7 | 13 | 2% | 4% | 0% | 6% | 87% | The leading host waits for health |
| Generating | 268 | 282 | 288 | 17% | 16% | 0% | 10% | 57% | All parts wait for the trio whose disks were full. Nearly all rows were in after 170 s |
| The sale at the target, with connecting and finding its orders | 218 | 218 | 218 | 20% | 17% | 1% | 12% | 50% | All end together |
| The sale with the lost machine | 148 | 149 | 157 | 15% | 17% | 0% | 14% | 54% | The leading host waits for the healing |
| The audit and `verify` | 197 | 212 | 352 | 18% | 10% | 1% | 9% | 62% | `verify` had 96% of the ranges after 221 s. We did not see which stores had the rest |

| hosts of | count | computing | kernel | disk | withheld | idle | packets/s, mean and most |
|---|--:|--:|--:|--:|--:|--:|---|
| gateways, with the load generators | 57 | 19% | 20% | 0% | 13% | 47% | 16,555 and 31,487 |
| storage, hot and cold | 147 | 17% | 18% | 1% | 15% | 50% | 6,556 and 41,644 |
| checkers | 8 | 15% | 18% | 0% | 17% | 49% | 14,688 and 18,693 |
| journals' followers | 6 | 5% | 17% | 4% | 21% | 53% | 9,287 and 10,460 |
| the sequencer | 6 | 4% | 14% | 0% | 9% | 73% | 13,317 and 26,930 |
| routers | 8 | 7% | 18% | 0% | 14% | 61% | 30,382 and 39,393 |

The mean waits were 14.4 ms for a lookup, 12.0 for a lock, 9.7 for a snapshot and 22.6 for a verdict. The slowest commits spent 63 ms in their first statement, 55 in the others and 77 in `COMMIT`. The slowest refusals waited 208 ms for a contested seat.

## What stands in the way

The hot stores no longer do. At the target they took 39 of their machines' 144 cores.

1. **Admission held back a cluster that was half idle.** At the target, 672,000 transactions a second waited to be let in, against 2,000 at 80,000. That wait and the snapshot's together took 117 ms, where a lookup took 21 and a verdict 25. The readers' gateways were under half busy, and the buyers' 70%.
   It began in the first two seconds. Our guess is [the rule that a full range halves a thread's limiters](five-rules-for-overload.md): stores were congested for 1.3 s in each second, which is one or two of 402, and among so many ranges some are always full. No metric tells that cause from a long run queue.
   The simulator then showed that the rule can do this, and [it was changed](bugs/one-full-range-held-everybody-back.md). **That has not run on many machines.**
2. **The contested seats.** At the target 33,000 requests a second queued for a row, for 456 ms each. At 100,000 it was 7,000, for 33 ms. [Each pair is held for more than a second in each second](the-hold-of-a-seat.md) once a commit takes this long, and the waiters then take every connection.
3. **Placement's moves.** They copied 600 MB a second all through the sales, kept the busiest cold machines 80 to 92% busy, and filled disks. Several stores there stopped answering for a while. Repairs copied 67 GB, of which the destroyed machine had 17.
4. **The hosts.** Four bare echoes alone took 72 ms at the p99, and 92 during the sale at the target. On such a day no design holds 100 ms.
5. **The fixed cost of width.** A verdict takes 21 to 28 ms at any rate, and 11 on 32 machines. Routers have up to 39,000 packets a second, which is past these machines' knee. Nothing was tried for either.
