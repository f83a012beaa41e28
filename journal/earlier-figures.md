# Earlier figures

The headline figures of releases 0.2 and 0.3, as their README gave them.

**These figures are from before the fixes,** which [cost about 18%](what-the-fixes-cost.md) of the on-sale's peak. "This version" means builds of 0.3 up to 95cb781, such as 111f91d and ad8b835. Those of 0.2 go up to ede6ae3.
[The results](../docs/results.md) name the commit of each run. The target of 150,000 commits a second has not been reached.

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
[The results](../docs/results.md) have every run.
