# Other people's checkouts

**The problem.** Shops that were written without sight of our design made half of PostgreSQL's throughput.
**The decision.** Remove false conflicts and doomed work, then read from a cache at the gateway, and weaken no promise for the rest.
**The number.** Four shops went from 0.50 of PostgreSQL's throughput to 0.89, and eleven workloads from 0.83 to 1.16.

[The results](earlier-figures.md#applications) have the table, from a later run. The mechanisms have pages of their own: [precision locks](precision-locks.md), [intention locks](intention-locks.md),
[what an insert waits for](what-an-insert-waits-for.md), [reductions](reductions.md) and [the cache](a-cache-at-the-gateway.md). This page is about what is left.

## What bounds the worst

**`sysbench`, at 0.49.** Each transaction reads four ranges of 100 ids. Hashing makes those 400 lookups, where PostgreSQL walks four runs of an index. Of 4.9 ms of processor time for each
transaction, 3.3 are the gateway's, and a sixth of that is finding rows in the cache. And one try in seven ends in 40001: a writer that has waited cannot move its snapshot, since one of its 400 rows
has changed. PostgreSQL's READ COMMITTED never asks.

**`box-office`, at 0.76.** A sixth of its checkouts lock one event to draw an invoice number, so the rate is one over the time for which that lock is held. That is about 4.8 ms, of which
`COMMIT` is 3.1 under load, and the lock on the invoice's unique number 0.5.

**A lone transaction, at 2.4 ms.** We wanted 1.5, which is what PostgreSQL takes on the same machine. A trace has 0.9 ms until the entry is appended, 0.6 until the journal has it on two disks, and 0.6 to 0.9
for the cut. Two syncs in a row are the design, and they alone are half of it.

**Ten times the clients** has [a page of its own](ten-times-the-clients.md).

**On a network,** a `box-office` checkout is three transactions and about 22 round trips in a row: three snapshots, eight or nine locks, three checks and three commits of two and a half each. With 2 ms added to each, its median is
80 ms, so one wait for a hot event takes it past 100. That event is held for its invoice's unique number, the check and the commit, about 13 ms, which is no less than PostgreSQL's four statements and commit. `storefront` needs about 18.

## What we tried, or turned down

| | outcome |
|---|---|
| 24 threads for a gateway on 32 cores, not 16 | Worse. `sysbench` made 3,874 against 4,106, and the on-sale's peak about 7,200 against 8,200. We had guessed that the cache moved enough work there |
| Not waiting for the lock on a `UNIQUE` value | Not built. It is four of the nine locks in a `box-office` checkout. But the loser of a double click would get 40001 at `COMMIT`, where applications expect 23505 at the `INSERT` |
| Passing a row on before its holder has committed | Not built. A client could be shown a write that is then void |
| A delta that also sets a column, for `updated_at = now()` | Not built. It needs a new kind of change in every subscriber |
| `COALESCE(n, 0) + 1` as a delta | Built, since that is how Rails writes every counter. Not measured by itself |

## What we would try next

- Skip the lock on a unique value that the statement has itself just drawn at random, or wherever the gateway would retry the transaction unseen.
- One request to storage for many keys. A hash index beside the cache's trees [gained nothing](ten-times-the-clients.md#wrong-guesses).
- Cut at once when an entry has waiters, instead of at the next tick.
