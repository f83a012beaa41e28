# Version 0.1: the textbook rules, beside PostgreSQL

Version 0.1 is commit `037626a`. It has the whole path from gateway to storage, and keeps two textbook
rules on purpose, so that later versions can show what replacing them gains:

- **First committer wins.** There are no claims, and a delta conflicts like any other write. The loser
  does all its work, gets 40001, and starts again.
- **The merge waits for all.** No cut is made until every journal has reported since the last one.

## How it was measured

One otherwise idle virtual machine with 32 cores (AMD EPYC) ran the database and its clients.
Ledgerline ran as `up --gateways 2`. PostgreSQL was Debian's, started by `benchmarks/onsale/postgres.sh`.
Each mix had a fresh load of 1,000,000 accounts and 100 events. Within a mix the client counts ran one
after another on that same load, for only 6 s each, in a closed loop:

    RUN_SECONDS=6 UP="--gateways 2" benchmarks/side-by-side ledgerline peak:16,64,256 hot:4,16,256,4096 cold:256,1024
    RUN_SECONDS=6 benchmarks/side-by-side postgres peak:32,64,256 hot:4,16,256 cold:64,128,256

One point of each mix was then repeated twice, and those follow the first figure. In the last repeat the
host was short of processors, and both systems suffered. *Retries* are per commit, in the first run.
*Failed* counts the transactions that pgbench gave up on, in the first run. PostgreSQL had none of either.

| mix | clients | 0.1, commits/s | reads/s | retries | failed | PostgreSQL, commits/s | reads/s |
|---|---|---|---|---|---|---|---|
| peak | 16 | 677 | 6,874 | 1.3 | 0 | | |
| | 32 | | | | | 2,567 | 25,412 |
| | 64 | 818, 757, 572 | 8,676 | 9.3 | 211 | 2,655, 2,591, 994 | 26,954 |
| | 256 | 1,157 | 13,911 | 19.1 | 986 | 2,483 | 25,410 |
| hot | 4 | 209 | | 2.9 | 0 | 1,063 | |
| | 16 | 216, 207, 178 | | 14.4 | 23 | 889, 845, 565 | |
| | 256 | 180 | | 182.5 | 1,494 | 713 | |
| | 4,096 | 23 | | 114.1 | 0 | | |
| cold | 64 | | | | | 6,447 | 64,487 |
| | 128 | | | | | 6,208, 7,135, 5,953 | 63,510 |
| | 256 | 3,280 | 33,555 | 2.7 | 3 | 5,000 | 52,089 |
| | 1,024 | 2,024, 2,554, 754 | 21,741 | 10.0 | 132 | | |

The rush (`ledgerline bench rush`, one run each) overwhelmed both. A fan gives up after 10 s.

| rush | connections | commits/s | decision p50 | decision p99 | seats sold | fans who gave up | 40001 |
|---|---|---|---|---|---|---|---|
| 0.1 | 1,000 | 208 | 10.0 s | 18.0 s | 49,914 of 50,000 | 307,113 | 3,076,783 |
| PostgreSQL | 256 | 208 | 10.0 s | 10.6 s | 50,000 | 179,081 | 0 |

Version 0.1 left seats unsold, so by the benchmark's rules its rush does not count. The equal commit
rates say only that both took the whole run to sell about the same seats.

## What it shows

Version 0.1 is slower than PostgreSQL in every scenario: by about 2 times on cold and peak at each one's
best, and 5 times on hot.

**The abort storm.** On one hot row, first-committer-wins allows one commit for each round trip of a
commit, about 210 a second here, however many clients there are. Each further client adds only retries:
about one for each commit. At 4,096 clients the retries crowd out the winners, and the rate falls to 23.
PostgreSQL queues on the row's lock instead, and loses a third between 4 and 256 clients.

Even the cold mix conflicts, presumably because each checkout subtracts from its event's one inventory row, and there
are only 100 events. With 1,024 clients it does worse than with 256.

Nothing was paused in these runs, so they do not show what waiting for all journals costs.
