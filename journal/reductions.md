# Reductions: work that storage may do for a scan

**Problem.** Every row of a report travelled whole to one gateway thread: `count(*)` of 5 million rows took 5.7 s, and PostgreSQL 0.9.
**Decision.** A scan carries a small program over cells, as an offer. What storage cannot decide comes back as a plain row.
**Number.** For TPC-H's first query at scale 0.1, the gateway receives 3,610 groups in place of 600,000 rows.

## The options

Only the last was built, so the others have reasons and no numbers.

| | for | against |
|---|---|---|
| Run SQL's own evaluator in storage | Every function works | Storage would need time zones, enums and the governor, and a client's regular expression could stall the thread that applies commits |
| Run fragments of the plan on other gateways | Storage stays as it is | Every row is still copied and sent |
| A language of cells, with no errors | Storage learns nothing of SQL, and a row costs a bounded time | A second evaluator, which must agree with the first |

## Why it is an offer

The second evaluator stays small because it may always give up. An overflow, a NaN, a number too large for a cell and a row
older than a column all make a term *undecided*, and the row is sent. The gateway then raises the error or finds the answer, with
the code that it always used. The same escape covers a transaction's own writes: a range that has any is asked for without its
reduction. The range counts as read either way, so isolation is untouched. And the plan does not change, so nothing can flap.

What storage cannot evaluate need not stop an aggregate. It groups by the columns that the expression reads, and the gateway
evaluates it once for each group. That one rule covers `GROUP BY date_trunc(…)`, `count(DISTINCT …)` and any condition.

## Yielding

Each scan used to get its first 64 rows at once, and a report asks for 256 scans at a time, again and again. Those beginnings
also filled the caches. Now every wave after the first is marked as bulk, and goes straight to the queue of long scans.
A page that has waited 100 ms is answered after one more slice, so that a deep queue does not look like a dead replica.

Slices on storage's own thread still made a sale wait for the disk, and used one core of each process. Bulk pages now run on a pool of threads, which read only an
engine's snapshot. A gateway also sent a whole wave to one replica of each range, as it does with small reads to fill its packets. It now picks a replica by the bucket. With that and
[a cheaper rewind](bulk-loads.md#from-336-ms-to-179), `count(*)` of five million rows went from 0.49 s to 0.31.

## Joins

With the joins in a good order, the slowest queries still sent all of `lineitem` past a hash table of a thousand parts. So a hash
join offers a Bloom filter of its keys to the scan that feeds it, which adds it to its next wave.

## How we know that answers are right

`pushdown.sql` has PostgreSQL's answers for the awkward cases. The simulator's `twins` scenario asks random aggregates of two tables,
one behind a volatile condition that keeps storage out of it, often with writes still uncommitted. Its oracle rebuilds every
reduced page from the true rows. That checks the snapshot and the range, but it shares the reducer's code.

## Still open

- The older `Filter` remains beside terms, since the cache of empty ranges is keyed by it.
- The gateway tests each row again, and so needs the columns of the condition.
- It does not ask for the next wave while it works on this one, and lookups still send a message for each key.
