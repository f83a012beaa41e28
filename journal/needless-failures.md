# Needless failures: 40001 where PostgreSQL would commit

An application that was written for `READ COMMITTED` has no retry loop, so each needless 40001 is an error that a user sees.
We found three kinds. All figures are from a machine with a load average of 100 to 180, so the counts mean something
and the rates do not.

## A delta, and an ordinary write of its row

go-tpc's TPC-C had 31 failed transactions in 10 s, and we took that for a small number. It was the number of clients less
one: a client quits at its first error, and the last one left meets nobody. Told to go on, it failed **half of all payments**.

A payment adds to a district's `d_ytd`, which is a delta and takes no place in the row's queue. A new order replaces the same
row to change `d_next_o_id`. A checker knows no values, so to it a replacement changes every column. In a shop, editing an event
would fail every checkout under way for it.

| option | verdict |
|---|---|
| Stop using deltas on a table where they have lost | It learns by failing, on each thread, and gives up hot counters there. Not built |
| Write columns rather than rows | Changes entries, storage and checkers, for all writes. Not built |
| When a checker objects, read the row at both epochs and compare what was used (d2f553a) | **Kept.** Only the gateway changes, and only a transaction that was about to fail pays |

The commit first queues for the row, so that it cannot be replaced again, and then refreshes its snapshot like any statement.
Refreshes of statements gained the same second look.

That left 2 or 3% of payments failing, which I blamed on snapshot isolation until I read the errors. They named a customer.
The planner had looked for one by name by scanning the district's 3,000 through the primary key, so a change to any of them counted. Two
columns of a primary key had seemed cheaper than three of an index. Each further column now divides the guess by three.

| 32 clients, 2 warehouses, 10 s, `--ignore-error` | payments that committed | payments that failed | other failures |
|---|---|---|---|
| before (27000c5) | 1,254 / 1,175 / 1,636 | 1,363 / 1,368 / 1,847 | 0 / 0 / 1 |
| comparing values, one run | 1,735 | 50 | 0 |
| and with the index | 1,870 / 3,131 / 2,167 | 0 / 0 / 0 | 0 / 0 / 0 |

The first and last lines ran alternately. New orders were 2,702 / 2,649 / 3,592 before and 2,142 / 3,320 / 2,260 after: payments that
succeed take their share. Zero is not a promise. A row that changes in a range that was read still fails a refresh.

The simulator's oracle said that a delta never passes a replacement. It now says that it does so only by a refresh, and
checks every read at that refresh.

It also brought a wrong answer, which a review found the same day. The columns of a read used to matter only against deltas, and SQL
passed a table's columns for the entries of its indexes too. Compared by those, a unique entry that had come to mean another row looked
unchanged, and a delta went to the old row. An entry is now read whole. The oracle sits below SQL and could not know,
so the simulated on-sale now swaps two unique keys under deltas. It finds either half of the bug within seven seeds.

## A slow transaction on a busy table

A checker forgot a change after 5 s, and then refused every older snapshot of that table, whichever rows it had touched.

| option | verdict |
|---|---|
| A longer history | Costs its whole size, a few hundred bytes a change, on the busiest checker |
| The gateway compares values, as above | A lock, a guard and a parent's tether leave no value to compare |
| A log of hashes, scanned when an old snapshot comes | The cheapest to write. But under overload every snapshot is old, and each would scan millions |
| A table from hash to epoch, in two generations (ae4d1b8) | **Kept.** Up to 36 MB for each checker |

Beside 20,000 changed rows a second, transactions that slept 8, 15 and 30 s all failed before, and all commit now. That includes those with a
delta on a hot counter: the trace says "changed", and the second look settles it. The checker's own load test gave 2.81 / 2.34 / 2.39 µs a commit
without traces and 2.37 / 2.39 / 2.74 with. Ranges cannot be judged from hashes, and still last 5 s.

## Changes of schema that overlap

Any two conflict, on the catalog's counter. The full cure is a key for each name and each dependency, where one that is forgotten
leaves a broken catalog. We took the small one: they queue for the counter, and one that has seen nothing yet takes a new snapshot at its turn.
With four clients running transactions of five such statements, 74, 73 and 74 of 100 failed before, and none in three runs after. They still
run one at a time, and one that began with a query still fails if it has to wait. ([Later](independent-changes-of-schema.md) we built the full cure.)
