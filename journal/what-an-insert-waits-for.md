# What an insert waits for

**The problem.** In two shops written as ORMs write them, an `INSERT` took seven times as long as a lookup.
**The decision.** All threads judge together whether a sequence is busy, blocks are replaced before they run out, and a statement's constraints are looked up at once.
**The number.** A ticket checkout of three transactions made 11.6 commits, and now makes 3.8.

## How we knew

We expected conflicts, and the shops had none: not one retry, at 32 clients or at 320. Timing each statement (`pgbench -r`) showed the inserts, and the gateway's counters
showed why. Two commits in three were a sequence's.

A thread took blocks only after it had itself drawn 16 values at two a second. Load is spread over many threads, and a shop has a sequence for each of ten tables. So at a moderate rate
every `nextval` was a transaction, queued behind those of all other threads, often while its caller held a hot row. The wider the cluster, the higher the rate at which this would end.

| for each script | `box-office` before | after | `storefront` before | after |
|---|--:|--:|--:|--:|
| commits | 11.6 | 3.8 | 4.7 | 1.6 |
| waits for a lock | 8.0 | 1.1 | 2.4 | 0.25 |
| refreshes | 8.6 | 1.2 | 2.8 | 0.26 |

These are single runs of 8 s with 16 clients, from a cold start, on an overloaded machine. `box-office` ran only checkouts, and `storefront` checkouts and jobs.

## Sequences

- **Always take blocks.** Simplest, but a developer's first ten rows would be numbered 1, 33, 2, 65.
- **Count in the stored row** how briskly the cluster draws. It costs two cells, and no message. We chose this.

A block that runs out still made one statement in each thread wait for a commit every five seconds, for each sequence, which is enough to set a p99. Now its successor is fetched when an eighth is left.
In our first version a fast `INSERT … SELECT` could empty the block meanwhile and fetch another, leaving a gap in a load that nobody else disturbed. Now it waits for the one that is on its way.

## Constraints and locks

| round trips | before | after |
|---|--:|--:|
| An insert with two foreign keys | 3 | 1 |
| Inserts into three tables in one statement, one with two foreign keys | 5 | 1 |
| Two deferred foreign keys, at `COMMIT` | 2 | 0 |
| `… WHERE id = $1 LIMIT 1 FOR UPDATE`, as Rails and Django write it | 2 | 1 |
| An update by a unique index | 3 | 2 |
| An update of a row that the transaction has inserted | 1 | 0 |

The first column is counted from the code, and the second is held by tests in simulated time. The lookups are only started early: constraints are still judged one by one, so errors come in the same order.

## Inserts in a loop

Each insert waits one round trip to see that its key is free, even a key that a sequence has just made up.

- **Skip the lookup, and let the commit find out.** A duplicate would be reported late, and as 40001. Applications that mix their own ids with a sequence's do meet 23505.
- **Know the keys sooner.** A thread learns which inserts follow a transaction's first. That one sets their values aside for the session, and looks them up beside its own.
  Values that go unused stay with the session, as under PostgreSQL's `CACHE`, so a lone session sees no gaps. We chose this.

## What is left

An insert with a second unique index still waits for that one, since its value is not known before.
A pipeline's statements are still run one after another, with only what has been learned fetched ahead.
