# Indexes that compete

**Problem.** The rules took any equality on a whole index for ten rows, and the older index won a tie. A checkout that counted its fan's orders read all of the event's, and 12 of 22 everyday queries read much of their table.

**Decision.** A scan keeps every index that might be best, and tries them when it runs. Samples only order joins.

**The number.** On a million orders, a fan's paid orders took 7,141 ms and now take 0.96. Both are single runs on three cores of a busy machine.

## Options

Only the last was built.

| option | what speaks against it |
|---|---|
| Stored statistics, as PostgreSQL has | The event that goes on sale is in no sample until the harm is done. And a shared plan cannot know that this run's parameter is the common value |
| Each thread's sample, tried at each run | The same blindness, and each of hundreds of threads would sample every table with two indexes |
| Plan again when a scan has read too much | Right only until the parameter changes |
| **Read the indexes themselves, in turns** | A round trip for each rival and round, when the favourite does badly |

The favourite is the path that won last. It reads up to 256 entries before it follows any. If they end, and are few, that is the whole cost: no round trip is added, and a scan by a unique key has no rivals at all.
Otherwise each path gets the same budget, four times as much each round. A path that has the wanted order wins once enough rows have passed. One that has not is sorted within the scan, so the plan above is the same for both.

The same list holds a union for an OR, and paths with guards: an optional filter, or a partial index whose condition depends on a parameter.

## Whose reads count

A loser's reads must not make the transaction conflict with the event's other buyers. The first design took them back out of the read set. But a cursor can be left waiting while later statements add theirs, so positions do not identify them.
Now only the favourite's reads are tracked, and a rival that wins starts again as the favourite. A change of winner costs double. A favourite that loses leaves its first entries in the read set, which is safe.

## Joins

Samples were taken only for a join of a whole table. Now they are also taken when a join could begin at an index of two tables, for an EXISTS whose inner rows may be few, and for the first groups of an index.
Such a statement still shares its plan among literals. A parameter is taken to be as common as the value of a random row, which counts skew against an index.
A sample expires once its plans have read 50,000 rows, so a plan made for an empty table lasts about a second. There is no comparison of each node's rows with an estimate.

## Each kind by itself

Milliseconds on a million orders, the best of up to three, as a superuser. The machine's load was about 60, and the second column's build had optimization level 1. All answers had the same digests.

| query | before | after | by |
|---|--:|--:|---|
| a fan's orders, as a control | 3.0 | 1.4 | |
| the limit of tickets to a fan | 1,056 | 0.83 | rivals |
| the same fan, by email | 3,809 | 0.87 | a join's key counts for more than a constant |
| the newest that are paid | 4,442 | 5.1 | a rival that has the order |
| keyset by OR | 5,411 | 4.7 | ranges without a prefix |
| either of two indexes | 407 | 0.95 | a union |
| an optional filter | 450 | 0.66 | a guard |
| EXISTS that names one row | 388 | 1.5 | an implied IN |
| min and max | 429 | 18 | one first row for each |
| the first groups of a join | 3,031 | 8.4 | sorted groups |

Those above 4 ms asked every bucket, which [pages in order](pages-in-order.md) deals with. With that, fully optimized, as an ordinary role and on eight cores, the 22 queries took 1.6 to 16.7 ms right after the load, and a read by key 1.4.
The four above 10 ms were those that merge 256 buckets, probably still from the disk.

A sale whose checkouts count the fan's orders made 68,307 of them in 21 s with the event's index, and 70,569 without it. One run each.

## Failed runs

`plans::a_query_for_a_few_indexed_rows_reads_few` failed for `GROUP BY f.id` with a second column. The test of an index's order saw the primary key twice, as the index's key and as the tie-breaker, and so refused any order that went on after it.
Six tests failed because the new EXPLAIN printed no inputs, and two new ones for mistakes in how they read answers.

## Left open

A LEFT JOIN from a large table still begins there. Inverted indexes do not compete with B-trees. And where every index leads to over 16,000 rows the rules decide, though a scan of the table may be quicker.
