# The figures of 0.5

**The question.** What does 0.5.0 gain on one machine over 0.4.1, and does anything get slower?
**The result.** A commit of `peak` costs about 5% less, which is within the runs' spread, and far from the aim of a third less. At a steady rate its p99 is 27 ms for 38. `hot` gains a third, ten applications gain 11 to 98%, and `select-only` is level.

## The release beside 0.4.1

145cb2cc and da644a2b took turns on one machine of 32 cores, each with its recorded profile. [The results](../docs/results.md#one-machine) have the commands, and PostgreSQL's rounds. Every audit was clean.
**The host was busy.** The cores waited for it for 62 to 128 s in each round of the sale, which lasted 95 to 125 s, and for up to 426 s in the applications. The calmer machines below made more without a profile, so compare only within a table.

| `cost.py` | 0.4.1 | 0.5.0 |
|---|--:|--:|
| 4,096 connections, commits a second | 23,340 / 21,413 / 29,214 | 23,503 / 24,500 / 24,330 |
| µs for a commit | 828 / 869 / 699 | 806 / 776 / 783 |
| p99 of commits, ms | 132 / 139 / 117 | 142 / 112 / 116 |
| 1,024 connections, commits a second | 18,825 / 15,847 / 21,311 | 18,828 / 18,755 / 17,042 |
| µs | 993 / 1,097 / 938 | 946 / 953 / 1,015 |
| p99 of commits, ms | 37 / 44 / 35 | 36 / 33 / 36 |
| At 3,600 a second, µs | 1,910 / 2,005 / 1,903 | 1,749 / 1,980 / 1,859 |
| p99 of commits, ms | 37 / 38 / 38 | 26 / 27 / 27 |
| `hot`, commits a second | 16,092 / 15,933 / 16,710 | 18,757 / 18,796 / 17,446 |
| A lone checkout, ms | 3.47 / 3.58 / 3.51 | 2.94 / 2.64 / 2.39 |
| A lone read, ms | 0.30 / 0.33 / 0.30 | 0.36 / 0.29 / 0.31 |

| under pgbench or sysbench, a second | 0.4.1 | 0.5.0 | ratio of the medians |
|---|--:|--:|--:|
| `peak` | 12,354 / 11,546 / 12,461 | 12,779 / 13,614 / 12,123 | 1.03 |
| `hot` | 16,715 / 14,732 / 15,065 | 20,043 / 20,014 / 18,625 | 1.33 |
| `cold` | 13,068 / 12,118 / 12,772 | 9,993 / 16,493 / 13,950 | 1.09 |
| `box-office` | 804 / 878 / 888 | 979 / 1,105 / 968 | 1.12 |
| `storefront` | 1,612 / 624 / 1,738 | 1,783 / 1,846 / 1,829 | 1.13 |
| `festival-passes` | 2,375 / 2,556 / 2,288 | 3,079 / 3,091 / 3,031 | 1.30 |
| `reserved-seating` | 1,647 / 1,678 / 1,769 | 1,941 / 2,375 / 2,067 | 1.23 |
| `auctionmark` | 9,410 / 11,410 / 16,119 | 14,458 / 13,937 / 19,142 | 1.27 |
| `seats` | 26,133 / 28,408 / 23,609 | 39,249 / 33,535 / 27,916 | 1.28 |
| `smallbank` | 13,788 / 12,564 / 12,415 | 22,934 / 19,260 / 19,199 | 1.53 |
| `sysbench` | 3,103 / 2,935 / 3,024 | 6,024 / 5,990 / 5,855 | 1.98 |
| `select-only` | 293,799 / 275,674 / 406,191 | 289,972 / 293,561 / 381,501 | 1.00 |
| `simple-update` | 24,885 / 26,270 / 25,523 | 36,420 / 38,698 / 37,728 | 1.48 |
| `tpcb-like` | 14,095 / 17,158 / 17,954 | 17,558 / 33,733 / 32,948 | 1.92 |

With 1,280 clients for 128, `sysbench` made 576 / 542 / 572. The other workloads were not run with a crowd.

## Before the profile was trained

A recorded profile fits only one version, so these runs compare both sources **without one**, by `cargo build --profile dist`. They were made to find a regression in time to mend it, and found none.
Each comparison had a fresh machine of 32 cores. 0.4.1 is da644a2b. Every audit was clean.

| `cost.py`, in turns | 0.4.1 | 818edab5 | 0.4.1, once | 0bf669b0, once |
|---|--:|--:|--:|--:|
| 4,096 connections, commits a second | 25,190 / 24,831 / 25,541 | 25,350 / 23,186 / 25,997 | 25,886 | 26,236 |
| µs for a commit | 838 / 833 / 814 | 832 / 875 / 808 | 812 | 803 |
| 1,024 connections, commits a second | 20,617 / 18,067 / 20,508 | 20,533 / 18,342 / 21,911 | 20,233 | 20,854 |
| µs | 1,012 / 1,101 / 1,000 | 1,017 / 1,083 / 946 | 1,026 | 993 |
| At 3,600 a second, µs | 1,956 / 2,096 / 2,013 | 2,074 / 2,193 / 2,090 | 2,114 | 2,193 |
| p99 of commits, ms | 37 / 37 / 37 | 26 / 27 / 26 | 38 | 27 |
| `hot`, commits a second | 19,939 / 18,122 / 18,680 | 21,226 / 19,725 / 20,650 | 20,184 | 20,666 |
| A lone checkout, ms | 3.56 / 3.64 / 4.12 | 2.58 / 2.77 / 2.54 | 3.78 | 2.90 |

One round of the applications had 818edab5 ahead or level in ten workloads, and behind in `storefront`, with 1,655 checkouts a second for 1,823. Three more rounds of a625b547 gave 1,372 / 1,588 / 1,732 for 1,628 / 1,686 / 1,709.

An idle cluster of 48 journals and 300 subscribers took 0.69, 0.59, 0.67 and 0.55 cores, where 0.4.1 took 0.51, 0.56, 0.62 and 0.54.

### Across a slow network

Each role had network namespaces of its own, and a program carried their packets after a delay. A count of round trips is a latency over the round trip, which was 20 ms.
The scale model has the target's contention for each pair of seats, round trips of 7 ms, and a starved gateway.

| | 0.4.1 | a625b547 |
|---|--:|--:|
| Round trips of a checkout | 8.0 | 4.4 |
| of the same as one call | 6.4 | 3.8 |
| of a lone update | 4.3 | 3.3 |
| of a read | 1.9 | 2.0 |
| for which a contested row is held | 3.3 | 3.5 |
| The scale model's writes, p99 in ms | 161 / 153 / 157 | 103 / 88 / 87 |
| Its reads | 37 / 35 / 36 | 35 / 34 / 32 |

The applications had round trips of 3 ms, 128 clients and three rounds of 3 s, by `benchmarks/applications/run --hosts`. **The host withheld the processors in all but `storefront`,** for over 300 s in each run of about 80.

| a second | PostgreSQL 18 | 0.4.1 | 0bf669b0 |
|---|--:|--:|--:|
| `storefront` | 280 / 285 / 289 | 295 / 306 / 300 | 404 / 413 / 410 |
| its p99, ms | 927 / 631 / 896 | 524 / 473 / 540 | 635 / 714 / 631 |
| `reserved-seating` | 390 / 404 / 243 | 410 / 210 / 120 | 607 / 168 / 281 |
| `smallbank` | 1,339 / 1,935 / 2,234 | 799 / 3,220 / 3,170 | 1,539 / 5,494 / 5,270 |
| `simple-update` | 2,639 / 2,550 / 2,741 | 1,442 / 1,592 / 3,185 | 2,192 / 4,992 / 4,992 |

## Version 0.1

037626a ran once, on another such machine. It has no roles, so it ran as a superuser. It cannot run `cost.py`, which needs a role and `--gateway-cache`.

| its own `side-by-side`, commits a second | 037626a, at its better number of clients | retries for a commit | failed transactions | PostgreSQL 18 there |
|---|--:|--:|--:|--:|
| `peak` | 1,186 with 256, and 767 with 64 | 18 | 785 | 2,406 |
| `hot` | 240 with 4, and 199 with 64 | 2.9 | 0 | 956 |
| `cold` | 1,917 with 256, and 1,867 with 128 | 7.9 | 96 | 5,981 |

With 64 clients it made 137 a second in `box-office`, 64 in `storefront`, 4,155 in `auctionmark`, 12,217 in `seats`, 10,001 in `smallbank`, 2,717 in `sysbench` and 9,531 in `simple-update`.
It timed out in loading `select-only`. The run's time ended before `tpcb-like` and the two held-out shops.

## Failed runs

- The first comparison did not build, because the new version was missing in two lines of `Cargo.lock`.
- The first run across the network failed, because `--hosts` asked for the status before the cluster had begun, and gave two clusters the same ports. Both are mended. The second had its arguments in the wrong order.
