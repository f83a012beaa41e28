# Other spellings

**Problem.** After [indexes that compete](indexes-that-compete.md), the 22 queries that we had been looking at were all quick. So we wrote 81 others, as ORMs and job queues spell them, and 35 read most of a table or a long stretch of an index.

**Decision.** Mend each kind in the optimizer or the reader, and keep the queries as [a benchmark](../benchmarks/queries).

**The number.** 31 of those 35 now take under 8 ms on 100,000 orders, where they took 21 to 1,098.

## How we noticed

A `storefront` checkout made 1,800 lookups in the gateway's cache. Its job queue says `run_at <= now()` of a `timestamp` column, and each poll fetched all 500 future jobs.
Rails, Prisma and Hibernate make such columns, and no comparison of one with `now()` used an index at all.

## Each kind by itself

Milliseconds, the best of up to five, as an ordinary role on three cores of a machine with a load of 40 to 70. The later build had optimization level 1. Every answer was the same as PostgreSQL 18's, which took 0.1 to 1.3 ms for all but two.

| query | before | after | by |
|---|--:|--:|---|
| A `timestamp` column against `now()` | 281 | 4.4 | Bounds on the cast's input |
| A `date` column against a time | 296 | 5.3 | The same |
| The first due job, by `(queue, priority, run_at)` | 97 | 2.2 | Later keys are tested on the entries, and runs that fail are skipped |
| `is_staff IS TRUE`, and `refunded_at IS NOT NULL` | 41, 21 | 0.5, 4.0 | Doubtful paths |
| `NOT (created_at >= …)`, and `starts_with` | 57, 49 | 0.8, 7.7 | Implied comparisons |
| A left join with `IN`, `lower()`, `LIKE` or `OR` on its right side | 424, 334, 352, 1,098 | 1.3, 0.8, 2.9, 1.4 | Any strict condition makes it inner |
| A full join with a condition on one side | 244 | 0.2 | The same |
| A left join ahead of a selective inner join | 166 | 7.7 | Left joins come last |
| An event's newest orders, by its slug | 90 | 1.5 | A join to one row passes the wanted order on. PostgreSQL takes 15 to 21 |
| A join on an `OR` of two indexes | 505 | 0.4 | A loop, with a union for each outer row |
| One fan, `IN` a subquery of 35,000 rows | 195 | 0.3 | A semi-join |
| The first twenty such fans | 152 | 4.0 | The same, by samples |
| A window's partition, chosen outside it | 369 | 0.2 | The condition goes below the window |
| The first twenty by `row_number()` or `rank()` | 669, 429 | 0.3, 0.2 | Ranks are given as rows arrive |
| `WHERE 1 = 0` | 52 | 0.2 | A condition that reads no row is tested first |

TPC-C's stock level scanned a warehouse's 100,000 items to find 200. Two limits from parameters counted as a ninth of the rows, and now count as one in 200.

## Choices

| question | what we turned down | what we did |
|---|---|---|
| A cast of the column | To cast the value the other way. That is wrong for an hour around each change of the clocks | Bounds from the least and greatest offset within three days. The condition is still tested |
| A bare boolean, or `IS NOT NULL` | To treat it as any equality. `WHERE NOT deleted` would then fetch a whole table row by row | The index is only tried, and only where no other applies, so a short query keeps its lowered plan |
| The size of a skip scan's pages | To keep them small. Ten thousand groups would cost ten thousand round trips | They grow as ever, so with many groups it reads all entries, though still no needless row |
| `IN` as a semi-join | Always. A small inner table would no longer lead to the outer rows | Only for one outer row, or where samples show eight inner rows for each outer one. Never in a statement that writes or locks |

## Left open

Four of the 81 are still slow: a skip over an index's *first* column, which would ask every bucket; an anchored regular expression; and the first rows in order of an `IN` list or a `UNION ALL`, for which PostgreSQL also sorts everything.
A skip within the primary key is left to storage's filter, which is linear.

## Checks

`crates/sql/session/tests/plans.rs` compares each kind with a table that has no index. Random queries of outer joins, windows, `IN` and casts of times were also compared with PostgreSQL 18.
The first run, of 1,292, showed three differences, all in Havana's time zone in November 2026. They were differences of data: we bundle tzdata 2026f, in which Cuba's clocks stay forward, and that PostgreSQL had 2026c.
With St. John's in its place, 24,468 more showed none. Most of those also had a partitioned table.
