# Hot rows: queue for seats, and let counters pass

## The problem

Every checkout of an event subtracts from one inventory row. [Version 0.1](version-0.1.md) let the first
committer win, so that row allowed one commit for each round trip of a commit: about 210 a second, however
many clients there were. Each further client added about one retry to every commit. With 256 clients that
was 182 retries a commit, and with 4,096 the retries crowded out the winners and the rate fell to 23.

A queue alone would not have been enough. PostgreSQL has one, the row's lock, and holds it until the commit
is durable. It makes about 900 commits a second with the machine 92% idle.

## What replaced it

The hot mix has two kinds of contested row, and they need opposite things.

- **A counter's updates commute, so they need no order.** `remaining = remaining - 2` becomes a *delta*,
  with the bounds that its `CHECK` or `WHERE` implies. The checker grants it if the counter stays in bounds
  whichever of the pending deltas commit. Only near the bound does one have to wait for another.
- **A seat has one winner, so the losers should lose cheaply.** They [queue](claims.md) at the seat's
  checker, move their snapshot up, run one statement again, and find the seat sold. That is an answer, not
  an error.

The application's SQL is unchanged. [docs/isolation.md](../docs/isolation.md) has the exact rules.

## The figures

Commit `cf7352a`, by `run.sh hot` on one machine with 32 cores. [Earlier figures](earlier-figures.md#one-machine) has the
conditions. Client counts shared one load, for 8 s each: 10 s at 4,096, and 4 s for PostgreSQL's single figures.
Version 0.1 was measured earlier, on a machine of the same kind.

![Commits a second on one row, by clients](figures/hot-by-clients.svg)

| clients | claims and deltas | PostgreSQL | version 0.1 |
|---|---|---|---|
| 2 | | 703 | |
| 4 | | 920, 827, 912 | 209 |
| 8 | | 885 | |
| 16 | | | 216, 207, 178 |
| 64 | 5,802, 6,848, 5,262 | 798 | |
| 256 | 10,594, 12,592, 10,896 | | 180 |
| 1,024 | **14,823, 14,459, 13,533** | 544 | |
| 4,096 | 13,200, 11,938, 12,384 | | 23 |

At each one's best that is 16 times PostgreSQL and about 70 times version 0.1. No client saw a retry in any
of these runs. With 4,096 clients the three runs kept 89%, 83% and 92% of their own best. The aim was 80%,
so the margin is thin.

We hoped for tens of thousands a second, and one machine does not give that. With 1,024 clients about 70% of
its processor time was in use, clients included.

## Why it sags at 4,096 clients

It is the seats, not the counter. There are only 2,000 contested pairs, so most transactions now queue, and
those who queue mostly wake to find that the pair has gone the way they wanted to take it. These counts are
from `ledgerline bench hot` on a crowded machine, where the ratios repeat and the rates do not:

| clients | gate of each gateway thread | refusals for each commit | refreshes for each commit | commits/s |
|---|---|---|---|---|
| 512 | as shipped | 1.2 | 0.23 | 8,990, 7,734 |
| 4,096 | as shipped: 256 passes, or 100 ms' worth | 2.6, 2.8 | 1.7, 1.8 | 10,362, 3,608 |
| 4,096 | 64 passes, or 50 ms' worth | 1.7 | 0.76 | 10,574 |
| 4,096 | 32 passes, or 25 ms' worth | 1.4 | 0.44 | 9,431 |

A narrower [gate](admission.md) does remove most of the wasted work. But these runs showed no gain in commits,
it had to be made patient so as to refuse nobody, and it would hold up transactions that have nothing to do with
the seats. We left it. The next thing to try is a gate that narrows only while many of those inside are
waiting for claims. ([A window for each checker](a-checker-that-is-behind.md) came later. It narrows only when the checker is behind.)

## What still retries

A guarded counter that runs out. When 32 clients drove one to zero with `WHERE n >= 1`, it stopped at exactly
zero, and 19 transactions had to retry. A delta is granted only at commit, so one that is in flight when the stock
ends has already been told `UPDATE 1`, and can only fail.
