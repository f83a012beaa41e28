# Applications on eight cores

**Problem.** Nobody had compared the applications with PostgreSQL since plans, pages and deltas were redesigned. The aim was twice its rate for the four shops, and to be behind in nothing.

**Decision.** None but to keep the beat. The gap that is left is processor time, spread over every statement and role.

**The number.** The four shops make 0.72 of PostgreSQL's rate. **The aim is missed.**

## The table

Each system had eight cores of an otherwise idle virtual machine, together with its clients. Four such lanes ran at once, and shared the disk. PostgreSQL 18 had three copies, and the systems took turns, as an ordinary role.
The build was a792f83a with [other spellings](other-spellings.md), so it had neither the lowered writes nor the later work on wake-ups. Every audit was clean.

    taskset -c 0-7 benchmarks/applications/run postgres new=BINARY --more benchmarks/applications/held-out -c usual --crowd new --crowd-warmup 6 --warmup 3 -s 3

| a second | PostgreSQL | Ledgerline | the medians' ratio | with ten times the clients | kept |
|---|--:|--:|--:|--:|--:|
| `box-office` | 750 / 742 / 708 | 547 / 538 / 515 | **0.73** | 531 / 488 / 472 | 91% |
| `storefront` | 714 / 801 / 703 | 588 / 597 / 566 | **0.82** | 544 / 512 / 520 | 88% |
| `festival-passes` (held out) | 1,814 / 1,789 / 1,860 | 1,313 / 1,346 / 1,367 | **0.74** | 1,100 / 1,034 / 992 | 77% |
| `reserved-seating` (held out) | 1,227 / 1,285 / 1,343 | 788 / 811 / 751 | **0.61** | 752 / 748 / 695 | 95% |
| `auctionmark` | 8,592 / 8,322 / 8,612 | 7,352 / 7,052 / 7,185 | **0.84** | 6,556 / 6,687 / 6,252 | 91% |
| `seats` | 8,134 / 7,658 / 9,228 | 10,144 / 9,616 / 9,046 | **1.18** | 8,012 / 6,843 / 7,863 | 82% |
| `smallbank` | 8,311 / 9,846 / 10,323 | 8,679 / 8,729 / 8,824 | **0.89** | 5,708 / 5,606 / 5,479 | 64% |
| `sysbench` | 2,928 / 3,076 / 3,281 | 1,368 / 1,318 / 1,314 | **0.43** | 801 / 727 / 709 | 55% |
| `select-only` | 125,740 / 97,299 / 101,537 | 154,307 / 158,952 / 148,225 | **1.52** | 56,705 / 55,665 / 51,731 | 36% |
| `simple-update` | 2,722 / 10,879 / 10,516 | 13,818 / 11,102 / 12,362 | **1.18** | 9,632 / 9,962 / 9,199 | 78% |
| `tpcb-like` | 3,580 / 4,364 / 3,916 | 8,087 / 8,143 / 7,970 | **2.07** | 7,265 / 6,886 / 6,888 | 85% |

The last three crowds warmed up for 5 s. The earlier 0.94 was on 32 cores beside PostgreSQL 15, where hot rows bound both systems and processors were spare, so the two figures do not compare.

## TPC-C and pretix

PostgreSQL's figures are from the same runs. Ours are of ea8fd525, which has the lowered writes, later and on another such machine, so the systems did not take turns.

| a second | PostgreSQL | Ledgerline | the medians' ratio |
|---|--:|--:|--:|
| New orders, 20 warehouses, 32 clients: the first 8 s | 1,266 / 1,286 / 1,233 | 169 / 355 / 395 | 0.28 |
| The next 8 s | | 409 / 527 / 520 | **0.41** |
| Then 320 clients | | 662 / 751 / 702 | 0.55 |
| pretix's paid orders, 60 tickets | 3.42 / 3.70 / 4.00 | 2.58 / 2.71 / 2.72 | **0.73** |
| Where every checkout locks, 12 tickets | 1.77 / 2.18 / 2.11 | 1.74 / 1.77 / 1.82 | 0.84 |

Our cluster had just been restarted for each run, and PostgreSQL had just loaded its rows, so only ours began cold. It was still getting faster, and a longer run is owed. No transaction failed, but TPC-C's own check was not run.

## An index beside light traffic

An index on 500,000 rows takes 0.85 to 1.1 s alone. The aim is twice that beside 5,000 reads a second, without the gateway's cache.
We guessed that full speed makes answers only slightly late, and [tried](patches/tolerant-at-full-speed.patch) excusing up to 40 ms where clients were prompt before.

| | seconds, two builds in each of three runs | the readers' p90 during the first, ms | their p99 |
|---|---|--:|--:|
| As it is | 4.7, 13.6 / 2.9, 7.5 / 5.6, 5.5 | 27 / 171 / 13 | 185 / 295 / 157 |
| With the patch | 2.0, 1.6 / 2.9, 3.6 / 2.5, 7.1 | 204 / 90 / 133 | 296 / 222 / 258 |

The guess was wrong, and the patch is not kept. **At full speed a build delays readers by 200 to 400 ms,** so the rests are called for. What needs mending is that delay. We suspect the batches of 32,768 entries, and have not traced it.

## What the beat costs a closed loop

Nothing that three runs can show. Checkouts a second with 64 clients:

| | as it is | `--nap 0` | `--beat 0` |
|---|--:|--:|--:|
| `box-office` | 592 / 580 / 613 | 512 / 528 / 532 | 431 / 614 / 573 |
| `storefront` | 535 / 621 / 614 | 575 / 564 / 598 | 488 / 551 / 565 |

## Size and width

Each is one run on eight cores, without the gateway's cache.

- **Ten million orders.** Of [the 22 queries](indexes-that-compete.md), 18 took 0.5 to 5.0 ms and the others 5.9 to 11.2. With one million they took 0.6 to 2.0, and 5.9 to 8.1. So none grows with its table.
  The slow four all merge 256 buckets, and take 10 to 22 times as long as the quickest. We had blamed the left join that two of them have.
- **201 subscribers.** With 32 clients, a page after an id made 6,335 and then 4,686 a second, and the newest twenty 7,310 and then 2,072. Reads by key, which came last, made 3,492. We did not trace why all rates fell during the run.

## Why it is behind

In `storefront`, the gateway's workers had about half of all processor time, and the sequencer, journal, router and checker three tenths. The workers' profile is flat but for the cache's trees, which have a seventh there and over a fifth in `sysbench`.
`sysbench` also retries about one transaction in seven, and more in a crowd: it has read 400 rows before it waits for one, so its snapshot can seldom move. Snapshot isolation leaves no other answer.

## Not built

| | why not |
|---|---|
| Under READ COMMITTED, a statement's lookups beside its request for a snapshot | They are of use only if no cut falls between the two, which on a network is seldom. And pretix asks storage in at most a fifth of its statements |
| Remembering a query's answer until the cache sees one of its columns change | It would spare `storefront` its category pages, which we put at a tenth of the whole, and the other workloads that we may study next to nothing |

## Runs that failed

Our first comparison, on three cores beside compilers, gave the shops 0.33. Linux shares a core among sessions, and each of PostgreSQL's processes is a session, so it got nearly all of those cores and our cluster half. Compare only on idle cores.
In the runs of the table, neither our TPC-C nor our pretix ended within its lane's 150 s. Loading the warehouses later took 46 s with 20 threads on 24 cores, and restoring pretix's empty schema 36 s.
