# Earlier figures

The figures of releases 0.2 and 0.3, with every run, as their README and their manual gave them. **None of these describes today's product,** unless it says so.
[The results](../docs/results.md) have the current ones.

## Headlines

**These figures are from before the fixes,** which [cost about 18%](what-the-fixes-cost.md) of the on-sale's peak. "This version" means builds of 0.3 up to 95cb781, such as 111f91d and ad8b835. Those of 0.2 go up to ede6ae3.
The sections below name the commit of each run. The target of 150,000 commits a second has not been reached.

The benchmark is that on-sale: checkouts, a quarter of them on one event, with ten reads beside each. This version's checkout waits for 4.3 round trips, where version 0.2's waited for 9.6. That pays on a network, and costs a gateway about a third more processor time:

| commits a second, median of three | this version | 0.2 |
|---|--:|--:|
| 25 machines as they came, undisturbed, every p99 within 100 ms for 4 to 15 s | **33,471** | 15,121 |
| one machine, flat out | 8,241 | **9,620** |

The next figures are of 0.2.

| commits a second, one machine with 32 cores, median of three | Ledgerline | PostgreSQL with three copies |
|---|--:|--:|
| the marketplace at its peak | 8,296 | 2,353 |
| all on one inventory row | 13,195 | 945 |
| nothing contended | 8,526 | 7,513 |

On that machine it carries the 400,000 fans. In three runs it told 99 in 100 of them yes or no within 238, 51 and 72 ms.

With every p99 within 100 ms, such a machine made 14,200, 12,700 and 12,700 commits a second on a calm host, and 8,900 at best on a busy one.

The target is 150,000 commits and 1.5 million reads a second with every p99 within 100 ms, on 48 journals and 300 subscribers, while journals pause
and a subscriber is frozen. **It is missed.** The best is **18,764 commits and 190,000 reads a second, with a p99 of 92 ms**: the median of [three runs in a row](the-wide-run.md)
as an ordinary role, on 49 virtual machines as they came. That build, on the way to 0.4, had a patch and tuned settings: no run with the defaults has held. Version 0.2 gave these, as a superuser, with TLS and 30 million accounts, in one run each:

| | machines | seconds | commits/s | reads/s | commit p99 |
|---|--:|--:|--:|--:|--:|
| with those pauses | 37 | 120 | 17,820 | 180,003 | 86 ms |
| with those, and a loss of power, a cut and a killed leader | 37 | 95 | 17,813 | 180,005 | 95 ms |
| with all that, on machines as they came | 67 | 120 | 68,067 | 743,840 | 922 ms |
| undisturbed | 37 | 120 | 19,785 | 200,002 | 88 ms |
| undisturbed, flat out | 67 | 5 | 109,983 | 1,278,605 | 407 ms |

We picked the 37 for their calm hosts. There the rush had a p99 of 86 ms, and tries at 25,568 with pauses and 29,328 without had 152 and 306. On the 67 no rate held the limit, and in the long run
one request in 200 timed out. No commit was lost, and every audit was clean.

Other applications gain less. On one machine, this is the present version's throughput over PostgreSQL's, each with about its best number of clients:

| four shops' checkouts | SEATS | AuctionMark | SmallBank | sysbench | pgbench's three scripts |
|---|--:|--:|--:|--:|--:|
| 0.80, 0.91, 0.97, 1.09 | 1.64 | 1.16 | 1.53 | 0.46 | 1.46, 2.03, 4.62 |

With ten times those clients the shops keep 90% of that or more, though one fell to 26% in one round of three. SmallBank keeps 68%, pgbench's reads 65%, and sysbench [only 14%](ten-times-the-clients.md#what-still-falls).
On a network with round trips of 2 ms, the two shops that were tried have p99s above 100 ms, as they have on PostgreSQL. Each statement crosses several processes, so with few clients PostgreSQL is quicker: a lone `simple-update` takes 1.9 to 3.0 ms against 1.4.

## Version 0.3 on separate machines

`peak` with TLS and the plain release build, undisturbed, on virtual machines as they came. In nearly every round some host withheld 20 to 50% of its time.
This is the highest rate with every p99 within 100 ms, held for 15 s, with the two versions taking turns. Those marked * are rounds of only 4 s.

| cores, with the load generators | 0.3, commits/s | 0.2 |
|--:|---|---|
| 42 | 12,736, 11,484 | 19,928*, 8,083 |
| 86 | 14,599, 16,126 | 23,982*, 11,362* |
| 164 | 22,570, 35,012*, 33,471 | 21,340, 15,121, 14,296 |

At the same rate a commit's median is about half of 0.2's, and its p99 from 0.56 to 1.14 times. [The journal](too-many-packets.md) explains these runs, and
[every round](results/separate-machines-0.3.csv) is recorded. The target's full cluster has not yet been run with this version.

## Version 0.3 on one machine

**Here it is slower than 0.2.** Commits a second of 111f91d, ede6ae3 and PostgreSQL, taking turns on 32 cores that ran nothing else. pgbench drove each for 6 s, on a million accounts and 40 events, as [below](#beside-postgresql). Every audit was clean.

| scenario | 0.3 | 0.2 | PostgreSQL | 0.3 over PostgreSQL | aim |
|---|---|---|---|--:|--:|
| peak | 8,527, 8,241, 6,682 | 10,048, 9,558, 9,620 | 2,450, 2,489, 2,230 | 3.4 | 5 |
| hot | 14,727, 13,516, 12,086 | 17,695, 15,752, 15,316 | 940, 959, 871 | 14.4 | 25 |
| cold | 11,232, 9,197, 8,326 | 11,553, 11,285, 10,649 | 6,356, 5,893, 3,761 | 1.6 | 1.3 |
| µs for a commit of peak, in all roles | 1,953, 2,152, 2,041 | 1,725, 1,708, 1,890 | | | 1,200 |
| of which the gateway's | 1,230, 1,340, 1,290 | 952, 955, 1,060 | | | |

The host grew busier from round to round. With its own load generator in place of pgbench, [an earlier build](the-price-of-the-shorter-path.md#on-one-machine) of 0.3 was ahead of 0.2 on peak and cold.

The next two sections are about version 0.2, but for [the applications](#applications).

## One machine

The plain release build. A virtual machine with 32 cores (AMD EPYC) ran the database and its clients, and nothing else. We used three,
and **their hosts withheld from none to 16% of the processors' time, which moves the figures more than our changes do.** Ledgerline
ran as plain `ledgerline up`, and PostgreSQL 15 from `postgres.sh`, also with three copies, both over TCP on loopback. Each trial had a fresh
load of 1,000,000 accounts and 100 events. Every audit was clean. [Every step](results/one-machine.csv) is recorded.

### Beside PostgreSQL

Commits a second at `7614e4e`, in turns, in a closed loop for 8 s. Peak and cold have ten reads beside each commit. No client saw a retry or a failure.

    benchmarks/side-by-side ledgerline peak:1024 hot:1024 cold:1024
    benchmarks/side-by-side postgres peak:64 hot:4 cold:128

| scenario | Ledgerline | PostgreSQL | ratio of medians | aim | version 0.1, at best |
|---|---|---|--:|--:|--:|
| peak | 8,296, 9,392, 8,259 | 1,804, 2,353, 2,556 | **3.5** | 3 | 1,157 |
| hot | 14,404, 13,195, 13,191 | 772, 953, 945 | **14.0** | 10 | 216 |
| cold | 8,444, 8,526, 9,133 | 6,087, 7,513, 8,549 | **1.1** | 1 | 3,280 |

The host withheld 2 to 5% in Ledgerline's turns. On a calmer one, `b3b8227` had ratios of 4.6, 16.6 and 1.3. Against the benchmark's own table for
PostgreSQL (3,483, 1,291 and 10,683, on another machine) they would be 2.4, 10.2 and 0.8, and peak and cold would miss their aims. [budget.md](../docs/budget.md) says where the time goes.

### Peak, with p99 within 100 ms

**14,234, 12,659 and 12,664 commits a second on a calm host**, which is 396 for each core at the median, the load generator's included.
**On a busy host it was 8,900 at best.** The loop is open, and the steps last only 4 s. No request failed. Reads are what falls behind.

    ledgerline bench peak --rate 8000 --ramp-to 18000 --steps 8 --seconds 4 --connections 2000 URL

| commit | withheld, % | highest rate within the limit | p99 there of a commit / a refusal / a read, ms | read p99 at the next step |
|---|---|---|---|---|
| `0a64f55` | 0.3, 0.4, 0.3 | 14,234, 12,659, 12,664 | 73 / 44 / 99, 68 / 38 / 33, 71 / 41 / 52 | 1,290, 134, 162 |
| `7614e4e` | 16, 8, 9 | none, 8,879, 8,896 | none, 96 / 52 / 80, 61 / 35 / 23 | 1,055 at the first, 154, 145 |

### The rush

The whole of it, 400,000 fans in 120 s, by `ledgerline bench rush --connections 2000` at `7614e4e`. No request failed, but **one run of three missed
100 ms**, and we do not know why. At `b3b8227` the p99s were 33, 61 and 55 ms. The last two rows are from
[an earlier measurement](version-0.1.md), in which 307,113 and 179,081 fans gave up.

| | withheld | yes or no, p50 | p99 | a yes, p99 | a no, p99 | seats sold |
|---|--:|--:|--:|--:|--:|--:|
| Ledgerline | 3.3% | 35 ms | **238 ms** | 269 ms | 215 ms | exactly 50,000 |
| Ledgerline | 0.8% | 9 ms | **51 ms** | 68 ms | 33 ms | exactly 50,000 |
| Ledgerline | 2.7% | 21 ms | **72 ms** | 85 ms | 66 ms | exactly 50,000 |
| version 0.1 | | 10.0 s | 18.0 s | | | 49,914 |
| PostgreSQL | | 10.0 s | 10.6 s | | | 50,000 |

### What the work for wide clusters cost here

`bf01838` took turns with `cb306eb` and with `7614e4e`, three times each, and on the ramp with `0a64f55`. The ranges overlap, but every median rate
fell, by 7 to 13%, so **a small cost is likely**. In ramps with under 1% withheld, a commit's p50 at 14,277 offered rose from 24.5 ms to about 26.

| median (range) | peak | hot | cold | within 100 ms | commit p50 and p99 at 8,000 a second, ms |
|---|---|---|---|---|---|
| before | 9,806 (8,280–11,093) | 14,737 (12,888–15,866) | 10,066 (8,538–11,734) | 14,193 (12,665–14,216) | 19 (13–30), 50 (47–72) |
| after | 8,551 (8,231–11,259) | 13,756 (12,863–16,398) | 9,261 (8,444–11,480) | 12,664 (12,659–14,234) | 18 (14–30), 56 (47–75) |

### Applications

[Eleven workloads](../benchmarks/applications) in ordinary SQL. The first four are shops, and count whole checkouts. Two of those are held out: they have been run twice, and never studied.
Goodput a second on 32 cores, the median of three rounds of 2 s in which the systems took turns. "Now" is ad8b835, as `make build` makes it. [Every round](results/applications.csv) is recorded, and every audit was clean.

    benchmarks/applications/run postgres old=… new=… --more benchmarks/applications/held-out --clients usual --reuse --rounds 3 --seconds 2 --crowd new --crowd-warmup 4

| | clients: PostgreSQL / ours | PostgreSQL | 0.2 | now | ratio, 0.2 | ratio, now | p99, ms: PostgreSQL / now | kept with ten times the clients: median / worst |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `box-office` | 64 / 64 | 1,340 | 774 | 1,072 | 0.58 | **0.80** | 179 / 373 | 96% / 95% |
| `storefront` | 64 / 256 | 1,467 | 725 | 1,425 | 0.49 | **0.97** | 50 / 672 | 120% / 107% |
| `festival-passes` (held out) | 64 / 256 | 3,599 | 2,858 | 3,922 | 0.79 | **1.09** | 37 / 148 | 90% / 83% |
| `reserved-seating` (held out) | 64 / 256 | 2,288 | 804 | 2,088 | 0.35 | **0.91** | 45 / 105 | 113% / 26% |
| `seats` | 64 / 256 | 16,032 | 19,694 | 26,282 | 1.23 | **1.64** | 11 / 28 | 83% / 75% |
| `auctionmark` | 64 / 256 | 16,084 | 14,484 | 18,692 | 0.90 | **1.16** | 17 / 639 | 104% / 97% |
| `smallbank` | 64 / 256 | 16,840 | 22,242 | 25,706 | 1.32 | **1.53** | 9 / 40 | 68% / 60% |
| `sysbench` | 64 / 128 | 8,116 | 2,318 | 3,762 | 0.29 | **0.46** | 17 / 177 | 14% / 14% |
| `tpcb-like` | 64 / 256 | 3,470 | 15,577 | 16,036 | 4.49 | **4.62** | 106 / 28 | 111% / 105% |
| `simple-update` | 128 / 256 | 18,422 | 24,035 | 26,804 | 1.30 | **1.46** | 15 / 18 | 104% / 97% |
| `select-only` | 64 / 512 | 132,586 | 181,832 | 269,108 | 1.37 | **2.03** | 4 / 4 | 65% / 62% |

With each ratio capped at 2, the geometric mean is **1.18**, against 0.82 for 0.2. Over the four shops it is **0.94** against 0.53, and over the two that are held out 1.00.
On eight cores beside PostgreSQL 18, where processors are the limit, [the same two means](applications-on-eight-cores.md) are 0.91 for all eleven and 0.72 for the shops.

- **A crowd that meets a cold cache can collapse,** if its transactions read hundreds of rows each. That is the likely cause of `sysbench`'s 14%, and perhaps of `reserved-seating`'s one round at 26%. [It is not mended](ten-times-the-clients.md#what-still-falls).
- Ledgerline as a rule needs four times the clients for its figure, so its latencies there are higher. With ten times as many, p99s are seconds.
- Clients were chosen by an earlier search of 16, 64 and 256, or guessed from it, and 0.2 was given the present version's. A share above 100% means that more clients would have done better.
- Rounds are short. Each system was loaded once for all of its rounds, so tables grew, and its caches went cold between turns. The warm-up was 1 s, and for a crowd 2 to 4 s.

**TPC-C** was not run again. It had made 178, 203 and 193 new orders a second at 54c0565, and 191, 193 and 209 for 0.2. That was with two warehouses and 16 clients, on six cores of a busy machine.

**One client** of `simple-update` had a median of 2.39, 2.31 and 2.42 ms. Version 0.2 had 2.83, 2.48 and 2.64, and PostgreSQL 1.52, 1.53 and 1.65.

**On a network** that adds 2 ms to each round trip, with each role and each copy of PostgreSQL on a host of its own, and 192 clients beside the two gateways (`run --hosts`). One run of 3 s at each rate,
after 2 s of warm-up, with a development build shortly before e165fd6. **Neither system held a p99 of 100 ms at any rate.** The held-out shops were not run.

| p50 / p99 in ms | checkouts a second | PostgreSQL | Ledgerline |
|---|--:|--:|--:|
| `storefront` | 40 | 135 / 281 | 75 / 170 |
| | 100 | 104 / 239 | 66 / 121 |
| | 400 | made 285: 1,606 / 3,988 | 72 / 114 |
| `box-office` | 40 | 89 / 109 | 84 / 176 |
| | 100 | 88 / 129 | 79 / 117 |
| | 200 | 93 / 174 | 81 / 182 |

The first rate of each ran on cold caches, and in all of them clients were still preparing statements. At 54c0565, with a longer first warm-up, `storefront` had p99s of 89 ms at 150 a second, 99 at 300 and 113 at 450.

[The journal](other-peoples-checkouts.md) says what bounds the worst of these.

### pgbench, sysbench and TPC-C

Not repeated since `b3b8227`, and superseded by the table above but for TPC-C. `WAREHOUSES=2 benchmarks/standard-suites URL 5 32`: 32 clients, and **one run of 5 s each**. PostgreSQL is well ahead except on TPC-C,
where so many clients on two warehouses mostly contend for the same rows.

| | Ledgerline | PostgreSQL |
|---|--:|--:|
| `pgbench -i -s 10`, seconds | 15 | 2 |
| pgbench `tpcb-like`, transactions/s | 2,738 | 4,602 |
| pgbench `simple-update` | 5,259 | 13,463 |
| pgbench `select-only` | 32,423 | 138,879 |
| sysbench `oltp_read_write` | 1,389 | 6,842, [measured earlier](standard-suites.md) |
| go-tpc's TPC-C, tpmC, with no failed transaction | 43,599 | 25,830 |

Ledgerline passed pgbench's balances and go-tpc's consistency check. PostgreSQL's turn reached our limit of 130 s during that
check, before sysbench.

### Not repeated

- **Best available**, with 200 clients, at `cf7352a`: 6,409, 5,551 and 5,357 commits a second, against PostgreSQL's 452, 427 and 437.
- **TLS** everywhere cost about 13% of peak's rate at `a5eb358`, which is less than the runs differ: 10,398, 10,644 and 11,008 with
  it, and 9,884, 12,193 and 12,684 without.

## Many machines

All were small virtual machines on shared hosts, with a tunnelled network. **Their hosts withheld from none to 60% of their
processor time, changing by the minute, and that decides the p99 more than the load does.** A round trip took 2 ms on a calm
machine and 15 ms among starved ones. Each load generator ran beside its gateway, called it by its Unix socket, and is counted
in the cores. [Every step](results/scaling.csv) is recorded, and [the switch](the-switch.md) has the
comparisons. Neither version 0.1 nor PostgreSQL was run on these layouts.

### The target's fleet

**The target is missed.** It is 150,000 commits and 1.5 million reads a second with every p99 within 100 ms, while journals pause and a subscriber is frozen.
Under those conditions we held **17,820 commits and 180,000 reads a second** for 120 s, on 37 machines that we had picked for their calm hosts. With no limit on latency, this build made 110,000 for 5 s.

All runs in this section are of `0a64f55`, built by `make dist`, with 48 journals of three, 300 subscribers, mutual TLS and `--pin` at the gateways. Each cluster was loaded
once, with 30 million accounts and 2,000 events, and its runs followed one another on that data. That is 130 million rows and 1.7 GB for each copy, **not the target's 3 TB**.
Every acknowledged commit was found, every audit was clean, and `verify` passed on each cluster. Each run was made once.

| machines | cores | gateways | storage | journals | checkers | routers | sequencer | load |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 67, as they came | 524 | 33 | 15 | 6 | 4 | 6 | 3 | 44 s |
| 37, among the calmest of those | 284 | 10 | 9 | 6 | 3 | 6 | 3 | 58 s |

#### Within 100 ms, on 37 machines

*Paused* means that every replica of every journal stops for 100 ms at a time, 1% of the time, and that one subscriber is frozen. In the order in which they ran:

| peak | seconds | commits/s | reads/s | commit p50 / p99, ms | refusal p99 | read p99 |
|---|--:|--:|--:|--:|--:|--:|
| [a ramp](results/37-ramp.json), paused, audited with the next run | 5 | 7,944 | 79,992 | 30 / 62 | 30 | 24 |
| | 5 | 13,926 | 140,004 | 34 / 65 | 35 | 26 |
| | 5 | 19,818 | 200,089 | 37 / 92 | 46 | 34 |
| | 5 | 25,580 | 259,952 | 40 / 90 | 52 | 31 |
| | 5 | 31,405 | 319,787 | 42 / *117* | 61 | 43 |
| [held, paused](results/37-paused-26000.json) | 120 | 25,568 | 260,005 | 42 / *152* | 81 | 57 |
| [held, paused](results/37-paused.json) | 120 | 17,820 | 180,003 | 37 / 86 | 43 | 22 |
| [paused, with three faults](results/37-faults.json) | 95 | 17,813 | 180,005 | 39 / 95 | 52 | 25 |
| [held, undisturbed](results/37-30000.json), after the rush | 120 | 29,328 | 300,013 | 44 / *306* | *200* | *2,232* |
| [held, undisturbed](results/37-20000.json) | 120 | 19,785 | 200,002 | 39 / 88 | 49 | 33 |

The first hold failed at two gateways of ten, which had p99s of 259 and 143 ms. The others were within 91. At 29,328 one gateway
fell seconds behind, on a host that withheld 21%. We tried no rates between those that held and those that did not. Seven commits in eight are checkouts.

In the run with faults, a machine of checkers lost its power for 8 s, a machine of routers was cut off for 8 s, and the sequencer's leader was killed. The p99 was back within
100 ms after 2.7 s, at once, and after 1.9 s. The worst second had 348 ms. Clients retried 7,520 times and none failed. [The recorder](../docs/promises.md) ran beside the sale, found no broken
promise in 122,645 operations, and saw no gap longer than 357 ms.

![Three faults on 37 machines](results/37-faults.svg)

[**The rush**](results/37-rush.json), 400,000 fans in 120 s, told 99 in 100 yes or no within **86 ms**, and sold exactly 50,000 seats. A yes alone took 109 ms at p99.

#### As fast as it goes, on 67 machines

No rate held 100 ms here, not even 10,000. The median host withheld 7 to 11%, the worst over 40%, and the gateways on those set the p99.

| peak | seconds | offered | commits/s | reads/s | commit p50 / p99, ms | read p99 |
|---|--:|--:|--:|--:|--:|--:|
| [a ramp](results/67-ramp.json) | 5 | 10,000 | 9,959 | 99,993 | 58 / 179 | 76 |
| | 5 | 25,000 | 24,353 | 250,122 | 71 / 172 | 67 |
| | 5 | 45,000 | 42,830 | 449,592 | 76 / 186 | 69 |
| | 5 | 70,000 | 64,310 | 701,274 | 81 / 252 | 100 |
| cut short | 5 | 100,000 | 88,478 | 990,733 | 86 / 422 | 855 |
| | 5 | 130,000 | **109,983** | 1,278,605 | 99 / 407 | 2,458 |
| [paused, with three faults](results/67-faults.json) | 120 | 75,000 | 68,067 | 743,840 | 81 / 922 | 2,581 |

Commits fall short of the offer as the rate rises, because more fans find their contested seats sold. In the last run the faults cost at most 684 ms without a commit, and broke no promise in 94,048 recorded
operations. But shortly before the third, one gateway's host began to withhold 60% of its time, and it fell behind for good. **538,837 requests timed out**, of about 100 million.

![Three faults on 67 machines](results/67-faults.svg)

| cores used by | gateways | storage | switches | journals | checkers | routers | sequencer | load generators | in all, with the tunnels |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 17,820 commits/s on 37 machines | 14.0 | 22.9 | 16.1 | 6.7 | 1.5 | 2.6 | 0.7 | 5.8 | 116 of 284 |
| 109,983 on 67 | 79.5 | 47.0 | 28.0 | 9.5 | 4.8 | 3.2 | 0.7 | 32.6 | 279 of 524 |

At the higher rate the hot event's checker used 0.73 of a core. No router passed 208 MiB, the loads included, against a limit of 256.

#### Why it is missed

Processors are not short. A checkout is nine round trips in a row, and a contested one waits for up to two others. So the p99 is about 20 round trips, and the limit needs them [under 4.5 ms](hand-overs.md).
These machines give 3 to 4 ms when they are calm and few, and 7 to 14 when they are many. The cluster now [goes around](starved-machines.md) most starved machines, but a fan cannot go around its own gateway.
*Extrapolated:* the target's throughput would need about 45 such gateways. Nothing that we measured shows that it would meet the limit on better hosts. Only the simulator says so.

#### Other runs at this width

- [**91 machines**](results/91-peak.json), 620 cores, an earlier build with experimental pacing: 117,770 commits and 1.37 million reads a second for 6 s, at a commit p99 of 389 ms. No step held 100 ms.
  [The journal](a-wide-cluster.md) has what we learned there.
- **Seven machines**, 56 cores, `0a64f55`, one gateway: [4,124](results/7-peak.json) commits a second at a p99 of 113 ms, [3,391 paused](results/7-paused.json) at 95,
  [3,388 with three faults](results/7-faults.json) at 122, and [3,394 undisturbed](results/7-peak-again.json) at 129. The rush was too much for it: a p99 of
  [5.5 s](results/7-rush.json), and [264 ms](results/7-rush-again.json) with four gateways.

### The scaling curve

The best single step at each size, over several builds and very different hosts. The points at 56, 284 and more cores have 48 journals and 300 subscribers.

![Commits a second by cores](results/scaling.svg)

### 48 journals and 300 subscribers on 104 machines

This was the first run at that width. No step held the limit, and peak collapsed.

One run, at `b59e31c`, built by `make dist`, with mutual TLS. 772 cores: 56 gateways, 21 machines for storage, 6 for journals,
6 for 16 checkers, 12 routers and the sequencer. 30 million accounts and 900 events were loaded in 33 s. Each step lasted 7 s.

| | offered | commits/s | reads/s | commit p50 / p99, ms | read p99 | 40001 and 40P01 |
|---|--:|--:|--:|--:|--:|--:|
| peak | 50,000 | 44,929 | 500,027 | 134 / 351 | 104 | 0 |
| | 80,000 | 19,443 | 620,104 | 1,075 / 6,103 | 937 | 53,870 |
| | 110,000 | **88,140** | 1,032,264 | 161 / 568 | 1,894 | 53,527 |
| | 150,000 | 7,544 | 691,761 | 627 / 6,103 | 1,915 | 119,417 |
| | 180,000 | 5,733 | 664,962 | 2,499 / 4,977 | 2,202 | 131,503 |
| cold, afterwards on the same data | 70,000 | 70,134 | 700,105 | 132 / 252 | 100 | 0 |
| | 110,000 | 110,156 | 1,060,191 | 138 / 271 | 2,150 | 1,630 |
| | 150,000 | 142,396 | 1,271,511 | 125 / 356 | 2,744 | 50,377 |
| | 180,000 | **165,990** | 1,270,616 | 118 / 448 | 2,929 | 56,079 |

All but the first step of each were cut short, because some gateways fell seconds behind. All 6.6 million acknowledged commits were
found, both audits were clean, and `verify` passed on 88 million rows.

- **With nothing contended, it scales.** At 166,000 commits a second only 335 cores were busy, and the median was no worse than at 70,000.
- **Every round trip took about 15 ms, at any load.** The median host withheld 15 to 25%. We later found that the switches [miscounted their packets](a-wide-cluster.md).
- **So a contested pair of seats was held for about 100 ms**, and at the target one is wanted every 53 ms. The queues grew, and their
  waiters swamped the hot event's checker. Waiters now ask less often, which in [simulation](hand-overs.md) turns the collapse at
  150,000 into 104,000 commits a second. [A window for each checker](a-checker-that-is-behind.md) makes that 118,000. The later runs above did not collapse.
- **Routers grew to 435 MiB**, most of it during the load, against a limit of 256. Connections kept their grown buffers. That is [fixed](subscriptions.md).

![Cold on 104 machines](results/104-cold.svg)

| what width costs | sequencer's leader | busiest router | busiest checker | all gateways | all storage | all journals |
|---|--:|--:|--:|--:|--:|--:|
| cores, [cold at 166,000](results/104-cold.json) | 0.25 | 0.33 | 0.48 | 89 | 49 | 8.6 |
| messages sent each second | 11,200 | 29,500 | 46,100 | 3,043,000 | 2,220,000 | 164,000 |
| cores, [peak at 88,000](results/104-peak.json) | 0.26 | 0.30 | 0.84 | 82 | 35 | 8.0 |
| messages sent each second | 9,400 | 25,600 | 159,600 | 2,430,000 | 1,350,000 | 126,000 |

Load generators took another 34 cores. The other 142 were not sampled by role: the switches, the tunnels and the kernel's own threads.

Squeezed onto 28 machines, the same 48 journals and 300 subscribers carried 12,000 commits a second at a p99 of 182, 92 and 99 ms. Those runs were not audited.

### Three sizes

Commit `51c1c17`, without TLS. Peak on 1,000,000 accounts, freshly loaded for each of three runs. Each run warmed up for 25 s and then
took six steps of 6 s. Two of the largest cluster's machines had been replaced beforehand, because their hosts were always starved.

| cluster | commits/s at the last step | commit p99 there, ms | highest with every p99 within 100 ms |
|---|---|---|---|
| 8 machines, 44 cores | 11,151; 11,022; 6,090 | 229; 227; 1,034 | 5,478; none; none |
| 13 machines, 92 cores | 22,293; 19,521; 22,198 | 221; 394; 202 | none; none; none |
| 28 machines, 184 cores | 44,390; 44,010; 41,407 | 112; 147; 671 | none; 27,469; 15,729 |

**Throughput doubles twice**, to 239 commits a second for each core, though at the last step the reads fell behind on the two smaller
clusters. **The rate within 100 ms does not**, and its best on the largest is 149 for each core, against an aim of 170. The smaller two
ran in a bad quarter of an hour. Half an hour earlier, three searches on the 92 cores had held the limit for 15 s at 6,321, 4,228 and
21,070. Two on the 184 cores had held it at no rate and at 7,564. Every audit was clean.

Before [the switch](the-switch.md), at `61054b8` and on other hosts, 36, 64 and 128 cores held the limit at up to 6,735, 13,413 and
21,293, and ended at 6,700, 13,400 and 26,000.

The worst hosts set the p99. In one step of the largest cluster it was 210 ms at one gateway, 138 at the next and at most 104 at the
other thirteen. A lookup's round trip grew by about 1 ms for each 5% that a gateway's host withheld.

### Losing a machine

On the 184 cores at 22,000 commits a second, which is 80% of their best within the limit, six machines lost their power in turn, and came
back 7 or 8 s later. No acknowledged commit was lost, the longest gap was 210 ms, and the audit and `verify` passed.

| the machine held | worst second's commit p99, ms | seconds above 140 ms | until three seconds in a row were within 100 ms |
|---|--:|--:|--:|
| storage | 110 | 0 | 1.1 s |
| journals and sequencer | 578, 358, 322 | 4, 2, 2 | 8.1, 7.1, 14.1 s |
| a router and a checker | 550, 581 | 2, 2 | 3.1, 29.1 s |

The aim is 5 s, and four of six missed it. Each spike was over within 4 s, but between the faults the p99 wandered from 75 to 154 ms.

![Six losses of power](results/power-losses.svg)

[The fault test](the-fault-test.md#on-separate-machines) has 31 more faults on separate machines, with each role's gap.

## Bulk work and reports

These are of builds of 0.3. [Bulk loads](bulk-loads.md) says why they are as they are.

### Five million orders

    benchmarks/bulk/beside-postgres bulk ledgerline 5000000
    benchmarks/bulk/beside-postgres bulk postgres 5000000

The rows have 226 bytes, a primary key and two more indexes. Both servers keep three copies. A query's time is the best of three, and its answer is checked. Ledgerline was run three times, on a quiet
machine with 32 cores. PostgreSQL 15 was then run three times there, in memory, on five cores and beside other work. That slowed it, so the ratios are to two earlier runs on quiet machines.

| seconds | Ledgerline | PostgreSQL, quiet | PostgreSQL, beside other work | ratio | aim |
|---|--:|--:|--:|--:|--:|
| One `COPY` | 32.6, 26.9, 28.9 | 38.6, 46.6 | 57.6, 55.4, 51.2 | 0.6 to 0.8 | 1 |
| `count(*)` | 0.35, 0.36, 0.37 | 0.22, 0.37 | 0.47, 0.45, 0.48 | 0.9 to **1.7** | 1.5 |
| `sum` | 0.39, 0.39, 0.39 | 0.28, 0.36 | 0.41, 0.46, 0.35 | 1.1 to 1.4 | 1.5 |
| `GROUP BY`, with millions of groups | 11.2, 10.4, 10.2 | 6.2, 6.9 | 8.2, 8.0, 8.2 | 1.5 to 1.8 | 3 |
| `CREATE INDEX` | 6.9, 6.4, 7.0 | 1.7, 1.8 | 2.2, 2.6, 2.3 | **3.6 to 4.1** | 3 |
| `UPDATE` of all rows | 28.7, 27.8, 29.5 | Stopped after about a minute | Stopped after 60 s | under 0.5 | 3 |
| The `COPY`'s processor time, in ms for each MB | **264, 163, 170** | 62, 78 | 105, 94, 89 | | 150 |

Four such loads at once into only three storage processes took 144 s and 256 ms for each MB. One storage process applies about 400,000 keys a second, on one thread.

### TPC-H

At scale 1, with primary keys alone, **we take 2.2 times as long as PostgreSQL at the median, and 12.4 at worst** (query 5). The aims are 3 and 20. All 22 answers are the same, but for the order of ties in query 11.
PostgreSQL does not finish queries 17 and 20 in 30 s, which is counted as its time; without those two the median is 3.0. Their answers were checked with a further index.

That is [one run](results/tpch-1.csv) of `benchmarks/tpch`, with the better of two tries for all but the longest queries, on a busy machine. PostgreSQL had one copy there, in memory. `benchmarks/bulk/beside-postgres tpch 1` gives it three.
**On eight cores the aims are missed.** A later run gave both servers three copies and the same eight cores, on a machine that was full of other work. The median was 5.3 times PostgreSQL's, and the worst 24.3 (query 5),
with the same answers. A second round was cut off after ten queries, with like ratios. We use every core for a scan, and PostgreSQL three, so fewer cores cost us more. Whether the code has also become slower was not separated from that.

The slow queries are those that look up many rows of `lineitem` by their keys.

### Dumps

A `pg_dump` of 500,000 orders was stalled for 20 minutes, through two sales and a rolling restart, and came out the same as one taken just before (`benchmarks/bulk/at-size slow_dump`).

Out and back by `pg_restore` (`at-size fill dump`), 1 GB in three tables came back unchanged. **For 10 GB that has not been shown.** In nine tables, with rows of 2 kB that compress well, and on eight cores, it loaded in 142 s,
went out in 54 s and came back in 326 s without an error. The run was stopped during the second dump, before the comparison. An earlier try, on a machine with a load of 170, failed in `pg_dump` with
"timed out waiting for storage", for which see [faults](#faults).

**Nor has it been shown that restoring 10 GB from a backup is no slower than loading it.** On eleven cores, `benchmarks/bulk/restore.py` loaded 10 GB of the narrow rows in 362 s (374 ms of processor time a MB), exported them
in 93 s and backed them up in 50 s. We had given it an option that `restore` does not take, so it ended there.

### Large transactions and rewrites

One transaction of 440 statements wrote [4.1 GB](large-transactions.md) in 319 s, and no router passed 152 MiB. A table of 300,000 orders got a primary key in 17 s and a new type in 13 s, [beside a writer](rewrites-beside-writers.md)
that never failed. Both ran on a machine with a load of 140.

### Beside a sale

The aim is a p99 within 1.25 times of the sale's own, at half of capacity. **On 32 cores it is met at the median, and missed in 5 of 24 single figures.** These are three runs of

    benchmarks/bulk/at-size neighbours --rows 1000000 --rate 6000 --seconds 10 --rounds 1 --connections 1200

on a machine that did nothing else. Each is set against the better of its two spells alone, whose p99 was 15.0, 9.7 and 8.2 ms for reads, and 44, 31 and 30 for commits. The medians are bold.

| p99, over that of the sale alone | a load | an index build | a report | a rebuild |
|---|---|---|---|---|
| reads | 1.32, **1.15**, 1.15 | **1.17**, 1.60, 1.07 | **1.19**, 1.33, 1.05 | 1.02, **1.12**, 2.17 |
| commits | 1.20, **1.16**, 1.05 | **1.05**, 1.13, 1.02 | **1.09**, 1.36, 1.00 | 0.98, 1.16, **1.16** |

The work pays for it. It [rests](resting-beside-traffic.md), and the report and the build, which took 2 s beside the same sale without rests, outlasted its 10 s. A load gathers 32 MiB before it
commits any, so much of its spell was only parsing. The rebuild was of one of six processes, with its share of a million orders, all in memory. On six cores of a busy machine the aim is still missed, mostly at 1.5 to 3 times.

### Repair

`at-size repair` freezes a storage process under maintenance, and then takes its disk. Its files are kept out of the page cache. **Catching up has not been tried at the aim of 30 GB.** For a rebuild of that size, see [the last section](#300-gb-on-separate-machines).

| stored | away for | the sale | catching up | a rebuild |
|---|---|--:|---|---|
| 216 MB, on a busy machine | 10 minutes | 100 commits/s | 14 s, for 9 MB of changes and no whole range | 13 s |
| 4.5 GB | 75 s | 4,000 commits/s | Not finished when the run was stopped, about 40 s later | Not reached |
| 5.5 GB: 30 million orders, on a starved machine | 10 minutes | 300 commits/s offered, 59 made | Within about 2 minutes, for 6 MB of changes and no whole range | Not reached |
| 1.2 GB: 5 million orders | | None | | 5 to 8 s unthrottled, with the page cache |

Only the last two rows have [copies as sorted files](beyond-memory.md). In the third, the sale collapsed, and an overloaded peer stopped answering, which has been mended since but not tried again at that size.

### Faults

The simulator's `loads` scenario has every kind of bulk work under every fault. `at-size faults` kills a real process of each role in the middle of each kind, on 300,000 rows, and requires
the work to be whole or absent. For `COPY`, `CREATE TABLE AS`, a unique index, `SET NOT NULL` and `ADD PRIMARY KEY`, only the death of the gateway undid it. A huge `UPDATE`, and a load
into a table with rows, were also undone by that of a checker, with 40001.

A plain index and a rewrite beside a writer have since passed too, on 200,000 rows. The run for a transaction of many statements **failed** after four of its six faults, at a load of over 130: the query that checks the table got
"timed out waiting for storage", as had once happened with the index. [A cause](bulk-loads.md#two-failures-on-an-overloaded-machine) has been found and mended, but that run has not been repeated.

### 300 GB on separate machines

One run of 7199b39 on 74 cores, as the machines came, without TLS. Eight of four cores ran everything but storage. Storage had 21 of two cores, each with 4 GiB of memory, page cache included, and at the end about 43 GB of rows in 11 to 13 GB of disk.
Beside 30 million accounts there were 278 million past orders of 1,080 bytes. Those compress better than narrow rows.

| | |
|---|---|
| Loading | About 36 minutes, or 140 MB/s |
| `peak` within 100 ms, held for 20 s | **1,047 commits/s**, and 1,328 on the same machines without the history |
| The audit | Clean, over 278,087,076 orders, in 274 s |
| Healing a destroyed storage machine | **About 4 minutes**, for 42 GB. A sale of 500 commits/s beside it had a p99 of 73 ms, and no request failed |
| Rebuilding a node whose disk was emptied | 30 GB in about 6.5 minutes, and 40 GB in 9.3. We stopped watching with 4 of its 38 ranges to go |

Healing depends on one machine's bytes, and not on the cluster's.
[The journal](three-hundred-gigabytes.md) says what limited each figure, and why an earlier run failed.

## What each role carries

These are of builds of 0.3.

The target is 150,000 commits and 1.5 million reads a second. Whatever more machines cannot relieve should not be full below twice that.
**That holds for one counter and for a router. The sequencer keeps up at both rates, with no time to spare. The hot event's checker misses it: it is nearly full at the target.**

| role | messages a second at the target, in and out | its busiest thread at the target | at 300,000 | full at | relieved by more machines |
|---|--:|--:|--:|---|---|
| the sequencer's leader | 84,000 | 100%, 98% | 94%, with 90,000 messages | Its load hardly depends on the rate. It grows with journals, routers and gateways | no |
| the busiest router, of 16 | 68,000, of which 23,000 are from the 48 journals | 60%, 64% | 79%, with 118,000 | About 450,000, *extrapolated* | all but the journals' part |
| the hot event's busiest checker | 192,000 | 93%, 91% | Not timed. It has 373,000 | **Between 160,000 and 290,000**, *extrapolated* from its thread and from its code alone | only down to one counter's checks |
| its machine's switch, with two more checkers, and all 48 gateways talking to it | | 79%, 78% | | About 190,000, *extrapolated* | yes, with one checker to a machine |
| any other checker, of 16 | about 100,000 | Up to 76% for its code alone | Up to 142% | About 200,000 with 16, so add checkers | yes |
| [one counter](#one-counter) | 37,500 deltas at most | | | 480,000 or more | no |
| gateways | 12.0 million in all | 108 cores in all, *extrapolated* | | | yes |
| storage, 300 | 4.8 million in all | 64 cores, *extrapolated* | | | yes |
| journals, 48 of three | 1.0 million in all | 13 cores, *extrapolated* | | | yes |

The cores in the last three rows are scaled up from [version 0.2 on 67 machines](#as-fast-as-it-goes-on-67-machines).

A thread that is always busy is not yet full, since it takes more messages in each turn. At the target every thread got all of its messages, and a round trip to it took
2.1 and 2.6 ms at the sequencer, 0.4 and 0.5 at the router, and 3.3 at the checker. The sequencer's own code takes a quarter of a core. The rest is its sockets.

### How it is measured

    cargo run --release -p simulator --example capacity -- --rate 150000

1. The simulator runs peak with every request and every process: 48 journals, 300 storage processes, 16 routers, and at the target 48 gateways and 16 checkers. It times each process's code,
   and records half a second of messages. Of the 150,000 commits a second that were offered, 135,000 were made in that time. Most other fans found their seats sold.
2. The messages of each role's busiest machine are replayed in real time, through the real driver, switches and TCP on loopback. Each thread is kept busy for as long as its code was.

The figures at the target are two runs of `b8e1cee` on 32 cores (AMD EPYC), beside each other and two longer simulations. Those at 300,000 are one run of `2aa58ff`, with 96 gateways and still 16 checkers,
on a crowded machine. Its router's round trip was 12 ms, and its replay of a checker did not keep up. Two runs with 32 checkers were stopped unfinished. One at 300,000 needs about ten minutes and 9 GB.

The method overstates the cost of code, since 900 nodes share one core's caches: at 166,000 commits a second of `cold`, a real checker of version 0.2 took 0.48 of a core, sockets included.
It leaves out TLS, real disks and network cards, and the gateways' caches. Every read is of one wallet.

### What the messages are

| a second, at the target | |
|---|---|
| the sequencer's leader | 24,000 reports from journals, 20,000 requests for snapshots and as many answers, 12,000 reports from routers, 6,000 cuts |
| the busiest router | 23,000 slices from journals, and 42,000 batches for storage. That is over a hundred subscribers, where the mean is twenty |
| the hot checker | 31,000 checks, 28,000 lock requests, 14,000 abandoned checks, 14,000 releases, 6,000 previews, and the answers |

Those figures are from when a journal's followers took turns at reporting. Now both report every batch, so the leader gets 79,000 messages a second in place of 57,000.

Small virtual machines take twice as long for a round trip from about 39,000 packets a second. So give the sequencer the best machines that you have, and each checker of a large cluster its own.

### One counter

`benchmarks/hot-counter` has pgbench subtract from one row that has a `CHECK`, through real processes from the gateway to storage, and checks the total.
Three runs of 8 s with 1,600 clients, on one machine with 32 cores. The shares are of one core, for the busiest process of each role:

| deltas a second | checker | journal | router | sequencer | storage |
|--:|--:|--:|--:|--:|--:|
| 157,275 | 74% | 63% | 48% | 56% | 25% |
| 156,669 | 76% | 60% | 46% | 55% | 25% |
| 121,444 | 64% | 51% | 45% | 53% | 24% |

With 100,000 a second offered, pgbench delivered about 95,000 in each run. At most a quarter of peak's commits change the hot event's counter, so the slowest run stands for 480,000 commits a second.
These checks name no seats, and none is abandoned, so they are cheaper than a checkout's.

## What a sale notices of scaling

`RATE=3000 benchmarks/elasticity scale` goes from 6 subscribers and 3 journals to 24 and 12, and back, during peak at 3,000 commits/s.
The aim is a p99 of at most twice the undisturbed one. These are three runs in a row at 8055956, on a 32-core machine that did nothing else:

| commit p99, undisturbed | while scaling | ratio | read p99, undisturbed | while scaling | ratio | reads' worst second | grown in | shrunk in |
|---|---|---|---|---|---|---|---|---|
| 13.1 ms | 14.2 | 1.08 | 4.9 ms | 5.3 | 1.08 | 9 ms | 13 s | 28 s |
| 11.9 | 14.9 | 1.25 | 4.4 | 5.1 | 1.16 | 8 | 13 | 28 |
| 17.0 | 13.1 | 0.77 | 4.9 | 5.0 | 1.02 | 7 | 13 | 26 |

None had an error, and every audit and `verify` passed. The scaling takes about 41 s of its sale's 55.

It needs processor to spare: the sale and its clients take 15 cores, and up to 21 while ranges move. Eleven earlier runs shared the
machine with builds and fault tests that came and went, so their ratios say little. In six, the scaling outlasted the sale, which fails the trial:

| commit p99, undisturbed | while scaling | read p99, undisturbed | while scaling | cores that others took |
|---|---|---|---|---|
| 30.6 ms | 156.8 | 9.8 ms | 83.2 | Not counted; profiled |
| 253.4 | 162.6 | 586.2 | 73.6 | Not counted; profiled |
| 51.8 | Outlasted | 19.5 | | Not counted; long turns logged |
| 87.0 | Outlasted | 30.9 | | 14 |
| 56.3 | 92.8 | 21.6 | 33.9 | 7 |
| 15.5 | 98.5 | 5.0 | 38.1 | 7, mostly in the last 30 s |
| 119.0 | Outlasted | 46.1 | | 21 |
| 83.8 | 97.3 | 30.4 | 36.3 | 14 |
| 14.6 | Outlasted | 5.1 | | 12 |
| 87.0 | Outlasted | 33.3 | | 16 |
| 72.3 | Outlasted | 28.0 | | 16 |

## Hostile statements

These are runs of `scripts/hostile-statements --seconds 3600`.

**An hour passed on 18dfe327,** on four cores of its own and with its data in memory: `--seed 20270102`, three attackers, a sale of 50 commits a second and a gateway of 4,096 MB.
Of 27,659 statements and crowds the latest ended 0.55 s late, and the gateway reached 3,875 MB. No request of the sale failed. But its p99 of commits rose from 6 to 316 ms,
that of reads from 2.5 to 95 ms, and it once went 2.1 s without a commit. The run before it failed twice on time and was stopped: [the script had timed its own threads](bugs/hostile-statements-timed-its-own-threads.md).

**Another passed on 60753cf3,** in the same way, with `--seed 20270104`. Of 27,292 statements and crowds the latest ended 0.97 s late, and the gateway reached 3,192 MB.
No request of the sale failed. Its p99 of commits rose from 7 to 248 ms, and it once went 1.4 s without a commit.

Three earlier hours, on 0.3, had no long rows, definitions or crowds. The machine was busy with
other work, at a load of 80 to 220 on 20 cores, so the times are pessimistic. In none did a process die or a commit go missing, and all
failed on time. What the first two found was [mended](the-governor.md#what-the-tests-found-and-our-wrong-guesses) before the next.

| | first hour | second hour | third hour | three minutes on six quiet cores, before the third |
|---|---|---|---|---|
| Statements | 19,077 | 20,424 | 17,853 | 1,200 |
| More than a second late to end | 14 | 1 | 6 | 0 |
| The latest | 3.13 s | 1.05 s | 1.59 s | 0.43 s |
| The gateway's memory, at most | 3,049 MB | 3,059 MB | 2,764 MB | 2,202 MB |
| The p99 of commits, undisturbed | 71 ms | 115 ms | 26 ms | 8 ms |
| The p99 of commits, under attack | 10 s, with 1,002 timeouts | 650 ms | 520 ms | 165 ms |
| The p99 of reads, undisturbed | 8 ms | 11 ms | 10 ms | 3 ms |
| The p99 of reads, under attack | 77 ms | 57 ms | 471 ms | 72 ms |

So an attack does slow the other clients of its gateway, even on a quiet machine.

## A frozen subscriber

In one run with 48 journals and 300 subscribers at half of capacity, a subscriber was frozen for ten minutes and missed 2.3 GB.
Throughput held, read p99 went from 5.0 to 5.4 ms and commit p99 from 17.6 to 18.5, and no router passed 132 MiB.
It was level 0.5 s after the thaw, and `verify` passed. Under a bulk load through 48 journals, a router peaked at 183 MiB.

## The runbook on separate machines

The guide to deploying and the runbook were followed once, step by step, on virtual machines of two cores with TLS: five machines, 600,000 rows, and the
on-sale at 100 to 150 commits/s where the table says so. Every audit was clean, and no acknowledged commit was lost.
With so little data the times say only that nothing stalls.

| step | under load | outcome |
|---|---|---|
| Add one machine and drain another | yes | 9 s. No request failed |
| Back up | yes | 2 s |
| Restart 18 processes, keeping the gateways | yes | 5 s. No request failed |
| Destroy a machine, and replace it under its name a minute later | yes | 230 ms without a commit, 260 ms without a read |
| Cut a machine off, cut another off one way, and cut a third's power | yes | 380 ms without a commit at most. Healthy within about a second of each repair |
| Cut the power of two machines of every group, and bring them back | no | Healthy half a second after they were back |
| Destroy one of those, restart the other, and `force-rejoin` | no | Served within 2 s, and healthy in 30 s |
| Restore into a new cluster of three machines | no | 6 s |

Not tried there: systemd, S3, an upgrade to another version, and renewing credentials.

## PostgreSQL 15 and Citus

2027-01-01, one 32-core machine shared with pgbench, `run.sh`, commits/s: median (range) of three runs
of 8 to 10 s, at the best client count tried.

| peer | peak | hot | cold | audit during a sale |
|---|---|---|---|---|
| PostgreSQL 15, three copies (`postgres.sh`) | 3,483 (2,836 to 3,565) | 1,291 (1,053 to 1,479) | 10,683 (10,531 to 10,706) | clean |
| Citus 13, two-phase commit, four workers, one copy, untuned | 1,559 (1,409 to 1,773) | 703 (662 to 780) | 2,742 (2,625 to 2,753) | saw parts of transactions, 3 times of 3 |
