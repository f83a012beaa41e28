# What a commit costs

**Problem.** A commit of `peak` was to cost 0.40 of e0bd83f0's at saturation, and 0.50 at a third of that one's capacity. With pgbench, `peak`, `cold` and `hot` were to be 7, 2.5 and 25 times PostgreSQL 18 with three copies.
**Result.** By the medians of three rounds, all five aims are missed. The host was calm only in the first round. There a commit cost 0.57 and 0.47, and the ratios were 5.2, 1.9 and 18.5.

## Beside e0bd83f0

*Now* is 71a512b4 with the change of 47a71866. Each binary came from its own `make build`, on one virtual machine of 32 cores, and they took turns. Both ran the later scripts, each with its own load generator, as an ordinary role. Every audit was clean.

    benchmarks/onsale/cost.py BINARY --rate 3600 --connections 1024 4096 --shops
    benchmarks/onsale/idle.py BINARY

The host began to withhold the processors during PostgreSQL's second turn, and did so until the end. That spoilt two of the later binary's runs and one of e0bd83f0's. They were not repeated.

| | e0bd83f0 | now | aim | the medians' ratio | the first round's |
|---|--:|--:|--:|--:|--:|
| Seconds that the cores waited for the host, pgbench's turns included | 2 / 310 / 513 | 21 / 812 / 388 | | | |
| **1,024 connections,** µs for a commit | 1,840 / 1,879 / 3,020 | 1,057 / 2,848 / 1,628 | 0.40 | 0.87 | 0.57 |
| … in the gateway | 1,179 / 1,197 / 2,045 | 717 / 2,053 / 1,154 | | 0.96 | 0.61 |
| commits a second | 11,824 / 11,545 / 4,658 | 19,293 / 3,669 / 9,030 | | 0.78 | 1.63 |
| p99 of commits, ms | 53 / 54 / 122 | 35 / 156 / 58 | | | |
| **4,096 connections,** µs | 1,668 / 1,752 / 2,012 | 846 / 1,627 / 1,009 | 0.40 | 0.58 | 0.51 |
| … in the gateway | 1,106 / 1,146 / 1,426 | 592 / 1,154 / 710 | | 0.62 | 0.54 |
| commits a second | 13,052 / 12,358 / 8,190 | 24,366 / 7,012 / 16,903 | | 1.37 | 1.87 |
| p99 of commits, ms | 159 / 184 / 265 | 117 / 324 / 165 | | | |
| **At 3,600 a second,** µs | 4,731 / 4,783 / 3,882 | 2,220 / 2,937 / 2,645 | 0.50 | 0.56 | 0.47 |
| median of commits, ms | 7.4 / 7.7 / 37 | 15.5 / 69 / 19 | | | |
| p99 of commits, ms | 30 / 27 / 70 | 27 / 140 / 35 | | | |
| p99 of reads, ms | 7.1 / 6.6 / 22 | 5.2 / 1,183 / 9.0 | | | |
| **`hot`,** commits a second | 15,125 / 14,460 / 7,898 | 19,473 / 4,849 / 11,940 | | 0.83 | 1.29 |
| **A lone checkout,** ms | 3.29 / 3.58 / 4.67 | 2.74 / 4.68 / 3.55 | 1 | 0.99 | 0.83 |
| **A lone read,** ms | 0.360 / 0.421 / 0.494 | 0.372 / 0.747 / 0.453 | 1 | 1.08 | 1.03 |
| **Idle,** with 48 journals and 300 subscribers, cores | 1.56 / 1.68 / 1.86 | 0.60 / 0.67 / 0.62 | 0.33 | 0.37 | 0.38 |

So the idle cluster misses too, and a lone read is not shown to be as fast as it was. [b5ae17f0](the-beat.md#everything-together) had 0.56 and 0.44 on another machine, so the ratio at 1,024 connections has not moved since.

## Beside PostgreSQL 18.6

In the same turns. Commits a second, with no retry and no failure. Each of PostgreSQL's rounds counts with its better number of clients.

    benchmarks/side-by-side ledgerline peak:1024 hot:1024 cold:1024
    PEER_POSTGRES=… benchmarks/side-by-side postgres hot:4 peak:64,128 cold:128,256

| | Ledgerline | PostgreSQL | with twice the clients | aim | the medians' ratio | the first round's |
|---|--:|--:|--:|--:|--:|--:|
| `peak` | 13,927 / 5,380 / 10,268 | 2,669 / 1,241 / 1,387 | 2,639 / 929 / 1,581 | 7 | 6.5 | 5.2 |
| `cold` | 17,173 / 9,833 / 12,312 | 9,186 / 2,753 / 5,903 | 9,080 / 3,317 / 5,712 | 2.5 | 2.1 | 1.9 |
| `hot` | 20,321 / 11,264 / 13,479 | 1,097 / 1,025 / 813 | | 25 | 13.2 | 18.5 |

The medians flatter `peak` and `cold`, since PostgreSQL suffered more from the host.

## Earlier: by messages and system calls

Commit `50acf78` as `make dist` builds it, on 32 cores that ran nothing else, with the default layout, a million accounts,
40 events, and 1,024 pgbench clients over TCP. Each figure is the median of three runs of 3 s, summed over all of a role's processes
and threads. The runs were within 14% of the median for every CPU figure above 1 µs. To repeat them on a loaded cluster:

    EVENTS=40 CLIENTS=1024 LEDGERLINE=target/dist/ledgerline benchmarks/budget CLUSTER_DIR URL

*Messages* are those that a role sends to other nodes. Many share one packet, which is why storage makes fewer
system calls than it sends messages. A gateway's system calls include those for its clients. On separate machines, each one's
switch comes on top. Since this commit the sequencer's followers [publish cuts too](fewer-hops.md), so it sends more.

### One uncontested checkout

Six statements, with three copies of the journal and of the rows. Nothing else ran: 23,479, 23,822 and 23,776 a second.

| role | CPU, µs | messages | system calls |
|---|--:|--:|--:|
| gateway | 309 | 8.9 | 19.1 |
| storage | 171 | 5.3 | 1.9 |
| checker | 31 | 2.1 | 0.6 |
| journal | 51 | 0.4 | 2.0 |
| router | 38 | 1.2 | 2.5 |
| sequencer | 35 | 0.5 | 2.0 |
| **in all** | **635** | **18.4** | **28.1** |
| pgbench | 225 | | |

### One read

The browsing mix, each read with a fresh snapshot. Nothing else ran: 230,034, 245,539 and 247,368 a second.

| role | CPU, µs | messages | system calls |
|---|--:|--:|--:|
| gateway | 40.0 | 1.08 | 2.75 |
| storage | 8.5 | 1.00 | 0.33 |
| checker and journal | 0.7 | 0 | 0.01 |
| router | 4.5 | 0.16 | 0.42 |
| sequencer | 2.9 | 0.08 | 0.23 |
| **in all** | **57** | **2.3** | **3.7** |
| pgbench | 33 | | |

Routers and the sequencer are there for the snapshot. Freshness is thus 13% of a read's cost.

### One commit of peak, with its ten reads and its share of refusals

At 8,274, 9,228 and 9,489 commits a second. `27000c5`, as `make build` builds it, ran before each and made 8,206, 8,119 and 8,496.
These runs are short, and have their system calls counted, so they are no measure of throughput.

| role | CPU, µs | messages | system calls | CPU at `27000c5` |
|---|--:|--:|--:|--:|
| gateway | 934 | 21.8 | 59.7 | 1,080 |
| storage | 281 | 16.0 | 8.2 | 326 |
| checker | 69 | 2.6 | 3.1 | 88 |
| journal | 146 | 1.4 | 6.3 | 146 |
| router | 114 | 4.7 | 9.5 | 129 |
| sequencer | 105 | 1.9 | 6.3 | 117 |
| **in all** | **1,649** | **48** | **93** | **1,886** |
| pgbench | 629 | | | 646 |

This is over a third more than one checkout and ten reads (1,200 µs). Part of it is refusals. Part is that batches are
smaller: a journal makes three times the system calls for each commit that it does above. So these costs
are not constants, and a lightly loaded cluster pays more for each commit than a busy one.
