# The figures of 0.4

These are the figures on one machine as the manual of 0.4.0 gave them. **None of them describes today's product.** [The results](../docs/results.md) have the current ones.

## One machine

One machine with 32 cores ran each database in turn, together with pgbench. Both keep three copies. Ledgerline is b42cfd46, from `make build`. No transaction failed or was retried, and every audit was clean.

    export EVENTS=40 RUN_SECONDS=6
    benchmarks/side-by-side ledgerline peak:1024 hot:1024 cold:1024
    benchmarks/side-by-side postgres hot:4 peak:64,128 cold:128,256

| commits/s in three rounds | Ledgerline | PostgreSQL 18, at its better number of clients | ratio of the medians |
|---|--:|--:|--:|
| `peak` | 16,117 / 16,373 / 15,743 | 2,783 / 2,621 / 2,329 | 6.1 |
| `hot` | 23,250 / 22,895 / 21,405 | 1,120 / 1,000 / 1,049 | 21.8 |
| `cold` | 17,990 / 18,183 / 17,177 | 7,107 / 7,111 / 5,966 | 2.5 |

With 100 events and on another such machine, PostgreSQL has made 9,186 in `cold`, which would be a ratio of 2.0. See also [every run](three-versions.md).

## Applications

[Eleven workloads](../benchmarks/applications/README.md) in ordinary SQL show what other applications can expect. **On one machine, six are faster than on PostgreSQL, two are level, and three are slower.**
Each system had three copies and 32 cores, which it shared with its clients. A figure is one run of 3 s. Those of 0.3 are runs of 4 s, on another such machine.

    benchmarks/applications/run postgres new=BINARY --more benchmarks/applications/held-out -c usual --reuse --crowd new --crowd-warmup 4 --warmup 2 -s 3

| transactions or checkouts a second | PostgreSQL 18 | 0.3 with fixes | 0.4 | over PostgreSQL | kept with ten times the clients |
|---|--:|--:|--:|--:|--:|
| `box-office` | 1,775 | 904 | 1,076 | 0.61 | 92% |
| `storefront` | 2,077 | 1,394 | 2,466 | 1.19 | 90% |
| `festival-passes` (held out) | 4,375 | 3,366 | 4,720 | 1.08 | 83% |
| `reserved-seating` (held out) | 2,952 | 2,071 | 3,106 | 1.05 | 101% |
| `auctionmark` | 21,447 | 11,863 | 18,335 | 0.85 | 127% |
| `seats` | 20,204 | 24,307 | 33,935 | 1.68 | 94% |
| `smallbank` | 19,888 | 20,920 | 28,644 | 1.44 | 72% |
| `sysbench` | 8,881 | 3,179 | 5,245 | 0.59 | 11% |
| `select-only` | 191,070 | 264,586 | 471,554 | 2.47 | 73% |
| `simple-update` | 24,551 | 25,804 | 33,414 | 1.36 | 142% |
| `tpcb-like` | 4,859 | 18,142 | 29,220 | 6.01 | 132% |

The first four are shops, and count whole checkouts. Ledgerline was never tuned for the two that are held out. It usually needs four times PostgreSQL's clients for its figure, so its latencies are higher.

On eight cores, pretix sells at half of PostgreSQL's rate. An earlier build made 0.41 in TPC-C there, and 0.72 in the shops. The journal has [those runs](applications-on-eight-cores.md), and [says why](applications-on-32-cores.md).

## What a commit cost

Processor time in µs for one commit of `peak` with its ten reads. The *floor* is the least that this design could cost on that hardware. The figures are from `make build` of 0.4.0, on 32 virtual cores with 16 gateway threads, over TCP, as an ordinary role and without the gateway's cache:

    benchmarks/onsale/cost.py target/release/ledgerline --seconds 5 --rate 3600 --connections 1024 4096

| role | floor | 4,096 connections, 29,802 a second | 1,024 connections, 24,358 a second | held to 3,600 a second |
|---|--:|--:|--:|--:|
| gateway | 181 | 497 | 570 | 1,065 |
| storage | 62 | 92 | 119 | 438 |
| checker, journal, router and sequencer | 66 | 113 | 156 | 293 |
| **in all** | **310** | **703** | **844** | **1,797** |
| the other two runs | | 686, 726 | 822, 863 | 1,768, 1,908 |

Each column is the median run of three, of b42cfd46 on a calm host. On a host that withheld the processors, a commit cost 1.3 to 2.3 times as much. [The journal](three-versions.md) has every run, beside earlier versions and PostgreSQL.
The floor is computed from what sockets, wake-ups, lookups in a tree and syncs cost by themselves.

These costs are not constants. A busy cluster works in larger batches, so it pays less for each commit than a quiet one.
`benchmarks/budget` counts each role's messages and system calls on a running cluster.

## Instructions

What a gateway's worker thread runs for one transaction of an ordinary role, with `--gateway-cache 0`, by `valgrind --tool=callgrind` under 24 pgbench clients for the reads and 12 for the writes. They were counted in a build without [the recorded profile](a-recorded-profile.md), when each lookup still allocated once more. The thread's periodic chores are included. The kernel's work is not counted.

| transaction | instructions | allocations |
|---|--:|--:|
| A read by key | 27,000 | 12 |
| Ten rows of a range | 47,000 | 23 |
| Two rows by an index | 50,000 | 21 |
| An `INSERT` | 81,000 | 58 |
| An `UPDATE` by key | 91,000 | 67 |
| A checkout | 244,000 | 149 |

[Short statements](short-statements.md) and [short writes](short-writes.md) have more shapes.

## Where a gateway's time goes

Two fifths are in the kernel, mostly for sending the answers. The rest is spread over many functions, and falls as a thread's [batches](the-conveyor.md) grow. Two things make it cheaper:

- Fewer threads. With `--gateway-threads 12` in place of 16, a commit cost [3 to 15% less](a-recorded-profile.md), and the highest rate was 5 to 9% lower.
- A client on the gateway's machine can use [its Unix socket](../docs/deploy.md#5-use-it), which saves each of them about 100 µs for a commit and its reads.

## Other pages

| page | figure | what became of it |
|---|---|---|
| Regions | Over 30 ms a checkout's p50 and p99 were 126 and 210 ms, and a read's 39 and 64. Over 70 ms they were 333 and 614, and 91 and 162. [The runs](losing-a-region.md#the-checkouts-latency) had no checks of privileges | The manual counts round trips instead |
| Regions | At 70 ms a returning store caught up at about 5 MB/s. When a region came back, commits [stopped](losing-a-region.md#the-whole-course-at-70-ms) for 1.9 s at 30 ms, and 2.6 s at 70 | Not measured again. The manual keeps the limits |
| Promises | Beside commits of tens of megabytes, [some runs](reads-beside-copies.md#runs) had a read of 3.2 s, 1.8 s without a commit, and a recovery of 120 s | The same |
| Limits | An idle connection took 23 KB, and a row's lock 350 bytes | Measured again by `gateway_allocated_bytes`: 15.7 KB for each of 3,000 connections without TLS, and 420 bytes for each of 300,000 rows under `FOR UPDATE` |
| Limits | A gateway's resident memory included about 50 MB of code | Not measured again |
| Pauses | A starved checker made commits slow for 0.3 to 0.9 s | [Heirs](heirs.md) have the runs of 0.5 |

## Many machines

**The target is missed.** It is 150,000 commits and 1.5 million reads a second of `peak`, with every p99 within 100 ms.
The cluster has 48 journals and 300 subscribers. Every journal replica pauses for 1% of the time, and one subscriber is frozen.

    ledgerline bench peak --rate RATE --seconds 120 --warm-up 20 --connections 4000 --pool lifo --buyers N --steer GATEWAYS --part I/PARTS URL

**69,134 commits and 720,010 reads a second held, with a worst p99 of 98.5 ms.** Those are the medians of three runs in a row on 60 machines, of which the third was over the limit.

Each row is one run of 120 s, with TLS, 30 million accounts and an ordinary role. The builds are unpatched, and ran with `--pin --gateway-cache 0`, and on 99 machines with `--beat 0` too.
The machines are virtual and were not picked, and the cores include the load generators. Every acknowledged order was found, and every audit was clean.

| machines, cores | build | offered | commits/s | reads/s | commit p50 / p99, ms | refusal p99 | read p99 |
|---|---|--:|--:|--:|---|--:|--:|
| 36, 288 | fb4e1496 | 40,000 | [39,339](results/36-40000.json) | 399,614 | 29 / 67.5 | 47 | 31 |
| 60, 480 | fb4e1496 | 72,000 | [69,134](results/60-held-1.json) | 720,163 | 38 / 93.4 | 79 | 45 |
| | | | [69,030](results/60-held-2.json) | 720,010 | 40 / 98.5 | 84 | 44 |
| | | | [69,470](results/60-held-3.json) | 718,617 | 35 / **108.8** | **111** | **133** |
| 99, 792 | 7ac28c7e | 107,000 | [101,097](results/99-107000-1.json) | 1,070,128 | 38 / **117.8** | **163** | 35 |
| | | | [100,888](results/99-107000-2.json) | 1,070,491 | 39 / 96.6 | **103** | 36 |
| | | 132,000 | [121,983](results/99-132000.json) | 1,320,333 | 44 / **108.8** | **111** | 44 |
| | 58fb45a3 | 165,000 | [149,880](results/99-165000.json) | 1,650,385 | 44 / **156.8** | **244** | **234** |

That is 137 commits a second for each core on 36 machines, in a single run, and 144 on 60. On 99 no run of 120 s held, and 127 came nearest.
In the last two rows, 181 and 325 draws met a sold-out event and [were made again](../docs/benchmark.md). In the others none did.

**Faults.** Through losses of power, a cut and the death of the sequencer's leader, on 60 and 99 machines, the recorder found no promise broken, and its longest gap was 0.66 s.
**The p99 was not back within 5 s.** It was mostly 100 to 125 ms from 23 to 60 s after a storage machine lost power, and beside the recorder it was over the limit between the faults too.

**The rush** sold exactly 50,000 seats each time. The p99 of a fan's answer was [54 ms](results/36-rush.json) on 36 machines and [67 ms](results/99-rush.json) on 99. On 60, while a logical consumer was catching up, it was [**405 ms**](results/60-rush.json).

[The journal](the-full-attempt.md) has every round, the failed ones too. [Earlier runs](the-wide-run.md) divide the p99 among its causes.

## Processor time in a wide cluster

These are µs for one commit of `peak` and its ten reads. They are from [many machines](#many-machines) with 48 journals and 300 subscribers, as `benchmarks/fleet/report.py` gives them.
The total includes the load generators and the machines' network tunnels.

| | gateways | storage | switches | journals | routers | checkers | sequencer | total |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| At 18,800 commits a second, on [49 machines and an earlier build](the-wide-run.md) | 1,980 | 1,720 | 890 | 720 | 140 | 130 | 60 | 8,830 |
| At 50,000 there, with p99 over the limit | 1,170 | 750 | 340 | 230 | 70 | 80 | 20 | 4,010 |
| At 69,100, on 60 machines | 800 | 460 | 260 | 170 | 40 | 75 | 20 | 3,070 |

Much of that is a fixed cost of waking so many processes, which kept about 125 of the 49 machines' cores busy at any rate under load. Each further commit cost about 1,520 µs. **So do not run more journals or storage processes than you need.**
[What a commit costs](../docs/budget.md) has the figures for one machine.
