# Applications on 32 cores

**Problem.** The comparison [on eight cores](applications-on-eight-cores.md) was of an early build, and did not show whether anything had become slower than on e0bd83f0.

**Decision.** Keep the question about rights that each later query of a transaction asks, and keep ordered ids.

**The number.** The four shops make 0.95 of PostgreSQL's rate, from 0.67. **The aim was 2, and is missed.**

## The eleven workloads

One round, on an otherwise idle virtual machine with 32 cores (AMD EPYC), which also ran the clients. PostgreSQL 18 had three copies. The role was an ordinary one, and every audit was clean.
But for [the release](#the-release), all builds on this page are plain `cargo build --release`, with no profile. 30f5bef2 is fb4e1496 with the patch of e2ce7619. [The results](results/applications-0.4.csv) have the latencies.

    benchmarks/applications/run postgres old=BINARY new=BINARY --more benchmarks/applications/held-out -c usual --reuse --crowd new --warmup 3 -s 4

| a second | PostgreSQL | e0bd83f0 | f78fcee7 | over PostgreSQL | kept with ten times the clients |
|---|--:|--:|--:|--:|--:|
| `box-office` | 1,606 | 904 | 980 | 0.61 | 90% |
| `storefront` | 2,015 | 1,394 | 1,986 | 0.99 | 99% |
| `festival-passes` (held out) | 4,482 | 3,366 | 4,558 | 1.02 | 80% |
| `reserved-seating` (held out) | 2,970 | 2,071 | 2,933 | 0.99 | 107% |
| `auctionmark` | 21,720 | 11,863 | 16,854 | 0.78 | 119% |
| `seats` | 19,455 | 24,307 | 30,338 | 1.56 | 102% |
| `smallbank` | 18,888 | 20,920 | 26,496 | 1.40 | 74% |
| `sysbench` | 11,170 | 3,179 | 4,618 | 0.41 | 10% |
| `select-only` | 187,590 | 264,586 | 428,588 | 2.28 | 77% |
| `simple-update` | 26,908 | 25,804 | 32,651 | 1.21 | 141% |
| `tpcb-like` | 4,731 | 18,142 | 25,088 | 5.30 | 137% |

## Why some are behind

**Nearly every statement waits for another process.** On three busy cores, a transaction of `sysbench` found all its 430 rows in the gateway's cache. It still waited for the sequencer 14 times, since [no row is shown before a `REVOKE` is ruled out](the-revoke-waits.md).
`box-office` waited 11,041 times in 12,741 statements, many with a hot row locked. The first superuser is spared that question. As that user, 30f5bef2 made 1,128 in `box-office`, 18,571 in `auctionmark` and 5,816 in `sysbench`.
That is 10 to 26% more, in single runs, so giving up the guarantee would not close the gap. `storefront` was slower, which we lay to [a change that was then reverted](old-snapshots-in-the-cache.md).

**A range of ids is a lookup for each.** In a sum of a hundred cached rows, searching the cache's trees and copying take half of the worker's time.

**A crowd that locks in no order jams.** `sysbench` locks three rows, mostly out of a few thousand. We gave a script only that, on 1,000 rows and three busy cores. It made 450 transactions a second with 30 clients, and 35 with 300.
In three seconds of the latter, nearly all clients stood in queues for rows, and three deadlocks were broken. Each takes 400 ms or more to find, and everybody piles up behind it.
We take `sysbench` on 32 cores to be the same, and have not traced it there, nor run PostgreSQL with that crowd. Admission lets in 256 writers for each thread, which would explain why eight cores kept 55%.
To try: admit fewer writers while most holders of locks are waiting. [The cache was a wrong guess](old-snapshots-in-the-cache.md).

## Each interface

`benchmarks/interfaces/run`, with 32 clients on eight cores, while three other such lanes shared the disk. A cell has thousands of statements a second for PostgreSQL, e0bd83f0 and 30f5bef2. Each is one run of a second.

| | simple | prepared | pipelined | in a routine |
|---|--:|--:|--:|--:|
| By key | 64, 41, 50 | 91, 43, 61 | 438, 220, 273 | 88, 42, 54 |
| By an index | 60, 34, 49 | 87, 35, 51 | 364, 107, 136 | 89, 34, 46 |
| A join | 34, 44, 65 | 83, 42, 56 | 233, 146, 193 | 74, 36, 51 |
| A sum of fifty | 46, 24, 31 | 49, 23, 35 | 101, 40, 56 | 48, 22, 30 |
| A counter | 15.3, 9.8, 10.8 | 16.3, 8.4, 10.5 | 77, 51, 55 | 11.6, 6.1, **4.1** |
| An edit | 10.6, 7.5, 10.9 | 16.0, 8.5, 8.6 | 40, 23, 24 | 6.0, 6.1, 8.2 |
| A serial insert | 13.6, 7.7, 8.6 | 12.5, 2.9, 9.1 | 54, 40, **29** | 15.5, 8.8, 8.6 |
| An upsert | 15.1, 8.8, 9.1 | 16.4, 8.6, 8.6 | 74, 30, 31 | 15.4, 7.6, 8.2 |

**Pipelined inserts with a serial key are a quarter slower than on e0bd83f0.** So they were with one client (3,025 and 2,294), and more so on three busy cores (11,477 and 6,181). Each now [waits for its number](one-owner-for-a-sequence.md).
The counter in a routine was faster on those three cores (3,722 and 5,218), and the other lanes were loading tables, so we take it for noise.

| seconds for a million rows, one run of `benchmarks/bulk/run.py` | `COPY` | count | sum | groups | index | `UPDATE` | unique index | `NOT NULL` | `CREATE TABLE AS` | primary key |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| e0bd83f0 | 6.98 | 0.17 | 0.21 | 1.72 | 2.21 | 9.97 | 4.93 | 0.50 | 4.05 | 4.83 |
| 30f5bef2 | 6.40 | 0.14 | 0.18 | **2.12** | 1.35 | 9.56 | 3.56 | **0.72** | **5.01** | 4.51 |

The three slower steps were not repeated. A migration of thirty tables took 4.1, 15.8 and 25.8 s on e0bd83f0, and in turn 5.7, 17.2 and 20.0 on 837b046e. Those cores were too busy to show a difference.

## Short queries

These are of 30f5bef2 in such a lane, with a million rows and `--gateway-cache 0`.

| | aim | measured |
|---|---|---|
| The slowest of [the 22 queries](indexes-that-compete.md), over a read by key | 10 at most | 18 just after the load, when three were above 10. Then 9.2, and then 5.5. Ten million rows were not run again |
| Pages in order, over the rate of reads by key | a quarter | 0.30 to 0.42, in the second and lower of two runs |
| A checkout that counts a fan's orders, over its rate without the second index | four fifths | 0.87 and 0.97 |
| [An index beside light traffic](resting-beside-traffic.md#small-batches-beside-prompt-clients), over its time alone | 2 at most | 2.1 to 7.8 |

## The release

b42cfd46 came from `make build`, and had one round on another such machine. Every audit was clean. The shops' geometric mean is 0.95, where f78fcee7 had 0.88.

    benchmarks/applications/run postgres new=BINARY --more benchmarks/applications/held-out -c usual --reuse --crowd new --crowd-warmup 4 --warmup 2 -s 3

| a second | PostgreSQL | b42cfd46 | over PostgreSQL | kept with ten times the clients |
|---|--:|--:|--:|--:|
| `box-office` | 1,775 | 1,076 | 0.61 | 92% |
| `storefront` | 2,077 | 2,466 | 1.19 | 90% |
| `festival-passes` (held out) | 4,375 | 4,720 | 1.08 | 83% |
| `reserved-seating` (held out) | 2,952 | 3,106 | 1.05 | 101% |
| `auctionmark` | 21,447 | 18,335 | 0.85 | 127% |
| `seats` | 20,204 | 33,935 | 1.68 | 94% |
| `smallbank` | 19,888 | 28,644 | 1.44 | 72% |
| `sysbench` | 8,881 | 5,245 | 0.59 | 11% |
| `select-only` | 191,070 | 471,554 | 2.47 | 73% |
| `simple-update` | 24,551 | 33,414 | 1.36 | 142% |
| `tpcb-like` | 4,859 | 29,220 | 6.01 | 132% |

PostgreSQL's `sysbench` was a fifth slower than in the first round. Against that round the ratio is 0.47.

Then four lanes of eight cores ran at once, and the host became busy: the cores waited for it 278 s in all, where before they had waited 2. Three lanes had pretix, with eight buyers of an ordinary role, and its audits passed.

| pretix | PostgreSQL | e0bd83f0 | b42cfd46 |
|---|--:|--:|--:|
| Its migrations, s | 112 | 135 | 130 |
| Paid orders a second, in two sales of 60 tickets | 3.79, 3.04 | 2.06, 1.46 | 1.99, 1.45 |

**That is half of PostgreSQL's rate, and no gain on e0bd83f0.** We have not traced why it is below the 0.73 of eight idle cores. Our first sale sold 61, which pretix's own counting [allows](../tests/applications/pretix/work.py).

The fourth lane repeated the short queries. The slowest took 31, then 14, and then 8 times a read by key, with four, two and none above ten. Pages made 0.34 to 0.52, and the checkout 0.86 and 0.98.
The index took 1.5, 1.4 and 1.2 s alone, and 8.7, 4.2 and 5.7 beside the reads.

## Runs that failed

- In the first try, pretix ran on all three systems, but our script lost its output.
- `benchmarks/applications/run postgres new=BINARY -w tpcc -c usual --reuse --warmup 6 -s 8` on b42cfd46 was stopped at our limit of 240 s, and its output was lost with it.
  The cores had waited 998 s for their host. We do not know which system or step it was in. So TPC-C has no newer figure than 0.41, and that harness has never finished with 20 warehouses.
