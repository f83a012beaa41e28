# Three versions, and PostgreSQL

**Problem.** [The last comparison](what-a-commit-costs.md) was spoilt by its host, and came before [the recorded profile](a-recorded-profile.md).
**Result.** At saturation a commit of 0.4 costs 0.42 to 0.45 of e0bd83f0's, where the aim was 0.40. With pgbench, `peak`, `hot` and `cold` are 6.1, 21.8 and 2.5 times PostgreSQL 18, for aims of 7, 25 and 2.5.
A lone client and an idle cluster meet their aims.

Each binary came from its own `make build`, on a virtual machine of 32 cores that ran nothing else. Every audit was clean.

## Beside e0bd83f0

They took turns, as an ordinary role. 0.4 is here 58fb45a3 with the build of 061d3264. **The host withheld the processors in all six runs.**

    benchmarks/onsale/cost.py BINARY --seconds 6 --rate 3600 --connections 1024 4096 --shops
    benchmarks/onsale/idle.py BINARY --seconds 5

| | e0bd83f0 | 0.4 | aim | the medians' ratio |
|---|--:|--:|--:|--:|
| Seconds that the cores waited for the host | 433 / 371 / 236 | 363 / 255 / 259 | | |
| **1,024 connections,** µs for a commit | 3,387 / 3,312 / 2,557 | 1,906 / 1,476 / 1,506 | 0.40 | 0.45 |
| commits a second | 3,752 / 3,922 / 6,310 | 6,606 / 9,527 / 9,317 | | |
| p99 of commits, ms | 142 / 138 / 88 | 73 / 53 / 54 | | |
| **4,096 connections,** µs | 2,619 / 2,493 / 1,931 | 1,205 / 949 / 1,039 | 0.40 | 0.42 |
| commits a second | 5,298 / 5,501 / 9,019 | 10,902 / 16,649 / 14,634 | | |
| p99 of commits, ms | 361 / 351 / 232 | 206 / 165 / 186 | | |
| **At 3,600 a second,** µs | 3,105 / 3,685 / 4,059 | 3,004 / 2,916 / 2,867 | 0.50 | 0.79 |
| p99 of commits, ms | 215 / 108 / 60 | 59 / 45 / 41 | | |
| **`hot`,** commits a second | 4,339 / 5,478 / 8,007 | 6,618 / 12,463 / 11,365 | | |
| **A lone checkout,** ms | 4.84 / 4.57 / 4.64 | 3.23 / 3.33 / 2.95 | 1 | 0.70 |
| **A lone read,** ms | 0.574 / 0.510 / 0.509 | 0.402 / 0.414 / 0.375 | 1 | 0.79 |
| **Idle,** with 48 journals and 300 subscribers, cores | 1.91 / 1.83 / 1.81 | 0.62 / 0.56 / 0.52 | 0.33 | 0.31 |

The medians flatter 0.4, since e0bd83f0 waited longer for the host in two rounds. In the third, the ratios at saturation were 0.59 and 0.54.
On this host 3,600 a second was not a third of e0bd83f0's capacity, but two fifths to two thirds. So that aim has not been measured in turns.

## 0.4 on a calm host

b42cfd46, with `--seconds 5`. The cores waited 1 to 3 s in each run. The last two columns are **not from the same machine**: they take [e0bd83f0's best earlier run](what-a-commit-costs.md), which was calm too.

| | 0.4 | e0bd83f0 | ratio |
|---|--:|--:|--:|
| **1,024 connections,** µs for a commit | 822 / 844 / 863 | 1,840 | 0.46 |
| commits a second | 24,648 / 24,358 / 23,454 | 11,824 | |
| p99 of commits, ms | 36 / 36 / 29 | 53 | |
| **4,096 connections,** µs | 703 / 686 / 726 | 1,668 | 0.42 |
| commits a second | 29,802 / 30,527 / 28,606 | 13,052 | |
| p99 of commits, ms | 120 / 85 / 78 | 159 | |
| **At 3,600 a second,** µs | 1,797 / 1,768 / 1,908 | 4,731 | 0.38 |
| median and p99 of commits, ms | 15 and 26 in each | 7.4 and 30 | |
| **`hot`,** commits a second | 25,079 / 24,282 / 23,512 | 15,125 | |
| **A lone checkout,** ms | 2.39 / 2.20 / 2.27 | 3.29 | 0.69 |
| **A lone read,** ms | 0.289 / 0.277 / 0.277 | 0.360 | 0.77 |

## Beside PostgreSQL 18 and 037626a

In turns with those calm runs, by `benchmarks/side-by-side` with `EVENTS=40 RUN_SECONDS=6`. Commits a second. Ledgerline had 1,024 clients, and PostgreSQL 64 for `peak`, 4 for `hot` and 128 for `cold`.

| | 0.4 | PostgreSQL | with twice the clients | the medians' ratio | 037626a | its failed transactions |
|---|--:|--:|--:|--:|--:|--:|
| `peak` | 16,117 / 16,373 / 15,743 | 2,783 / 2,516 / 2,322 | 2,693 / 2,621 / 2,329 | 6.1 | 1,264 | 1,235 |
| `hot` | 23,250 / 22,895 / 21,405 | 1,120 / 1,000 / 1,049 | | 21.8 | 90 | 2,490 |
| `cold` | 17,990 / 18,183 / 17,177 | 7,107 / 7,111 / 5,966 | 6,477 / 6,407 / 5,484 | 2.5 | 1,569 | 627 |

The last comparison had 100 events, and PostgreSQL then made 9,186 in `cold`. Forty were taken to shorten the loads, and probably make it wait more for the events' counters. Against that figure the ratio is 2.0.

The first version, 037626a, ran once, with its own scripts and as a superuser. It retried 22 to 524 times for each commit, where the others never did. It was not tried with fewer clients, so these are not its best figures.

## Lowering on and off

SQL's scripts and isolation stories run both ways in `make test`. `scripts/compare-protocol --seed 43 --messages 30000` found no unexplained difference between 837b046e and PostgreSQL 15, and gave the same counts with lowering on and off.

## Two small changes, and what was left

Neither was timed by itself.

- Finished lookups leave their boxes for the next ones. A read by an index allocates at most 14 times for 16, and a join by key 11 for 12.
- A Unix socket was read a second time after each message, to learn that it was empty. That was three of the gateway's sixteen system calls for a lone read.

Short writes under READ COMMITTED or with sequences, reads without allocations, and pipelines without portals were not built.

## Failed runs

Two builds [with one unit of code generation](a-recorded-profile.md#the-options) ran out of time. One comparison never began, because its two builds installed packages at the same moment.
