# Announced rows

**The problem.** After any change of schema, every thread of every gateway read the whole catalog from one range of storage, and each open transaction of an ordinary role asked for its rights again.
So what one `COMMENT` cost three stores grew with the catalog times the cluster's threads.
**The decision.** A commit says which of the catalog's rows it writes. A thread keeps the rows of its newest version, and reads only those again.

## How it works

The list is made at the commit, from the write set, so no statement can forget a row. It travels in the name of a key that the commit touches in every bucket, beside the tables' guards.
An older release takes that key for a plain change of schema, so it needs no cluster version.

A change with no list has every thread read the whole catalog, as before. That is so for a commit of over 64 rows, an older gateway's, a restore, and a wraparound of oids.
The rights to a dropped object are deleted with no change of version at all. So a thread also reads again each row of rights whose object is gone.

| what a bystander waited for | now |
|---|---|
| Its stream, for up to a stride or a round trip. It then took every cut for a second | The router sends a change of schema at once |
| A second snapshot, if its first statement had begun tentatively | It keeps the fresh one that showed the change |
| A snapshot and the new catalog, at its next statement | Nothing, if its pass covers none of the announced objects |
| The whole catalog | One lookup of two or three rows. It still waits for that |

## Options

| option | outcome |
|---|---|
| Gateways subscribe to the catalog's rows | Not built. All threads would follow the first shard, besides their own |
| The rows travel in the announcement | Not built. Each of 256 buckets would have a copy, so a commit would have some 400 KB |
| The author sends the rows to all threads before it commits, and announces their digest | Not built. It would save the last round trip |
| An open transaction compares its catalog with the thread's newest | Built and replaced. It helps only once another session has loaded that catalog |
| Plans outlive a change of other objects | Not built. A plan would have to know each name that it did not find, since a new object may hide an old one |

## Measured

In the simulator, `contention --rate 20000 --ordinary-role`, with 3 ms between nodes and one seed. The changes create and drop another table, 20 times a second.

| | commits' p50, p99, ms | the same with no changes |
|---|--:|--:|
| With passes, 8 s: before | 23.0, 38.3 | 21.2, 29.3 |
| All of the above | 22.3, 34.4 | 21.2, 29.3 |
| Without passes, 12 s: before | 38.1, 55.9 | 35.1, 49.1 |
| Only the announced rows are read | 38.1, 55.9 | |
| Also the router's haste, and the kept snapshot | 37.7, 54.9 | |

So **the changes cost the p99 5 ms where they cost 9, and the aim of 3 is missed.** What remains is the first statement on each thread, which has no plan, and so waits for its snapshot, the rows and its locks in turn.
The simulated catalog is small and its processors are free, so reading fewer rows gains nothing there. We first took it that the pass did not help either, but the simulator then gave its fans none.

On real processes, with 1,000 tables, two gateways and no cache, one gateway made 30 comments, and the other then read a row of another table. These are three alternating runs of unoptimised builds, on three busy cores.

| | the read's median, ms | storage's processor time for each change, ms | the author's median, ms |
|---|--:|--:|--:|
| Before | 12.7, 17.0, 10.7 | 4.5, 5.5, 4.5 | 22.9, 32.8, 21.2 |
| After | 8.1, 14.2, 8.1 | 3.0, 3.3, 2.8 | 25.5, 29.8, 21.1 |

The rest of that read is the thread building a catalog from its rows, which still grows with their number.

`transfers_in_order_are_no_slower_if_the_credit_is_a_delta` failed in two builds with this change, passed after one merge, and failed after the next. It has nothing to do with schemas, and flips with a shift of timing.
When it fails, all eight clients stand still for 200 ms, some six times. We take it that a cycle of hints runs through a waiter that holds nothing, and so passes chains on only every 100 ms.

## Not done

- **The author's own work still grows with the catalog.** In a profile of 1,720 statements like those of a dump, a gateway spent 16% in building each new catalog from its rows, and 26% in `publish`.
  The rest is flat: a dozen passes over all objects, of 2 to 7% each. A change also touches 256 keys for each table, which costs the other roles 7 to 25 ms together.
  Beside another database's 2,000 tables, `CREATE TABLE` still takes 4 to 6 times the gateways' processor time, so that known issue stays.
- **`CREATE INDEX CONCURRENTLY` still fails the writers in flight,** at the default level. [Checkouts come first](checkouts-come-first.md#not-done) has a design.
