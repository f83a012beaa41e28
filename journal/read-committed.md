# READ COMMITTED, for those who ask

**The problem.** Real applications have no retry loops, and snapshot isolation answers them with 40001: 2 of 60 paid pretix orders got no invoice.
**The decision.** A database may ask for PostgreSQL's level. Each write keeps the snapshot of its statement, and the gateway has those confirmed just before an ordinary commit.
**The number.** Unmodified pretix, with eight buyers on two gateways, sold exactly its 32 tickets with no error, and every order had its invoice.

## How we knew

pretix numbers an invoice with `max + 1`, inserts it in a savepoint, and tries again after 23505. Under snapshot isolation the second `max` is the same as the first.
No refresh can help, because the transaction has read the very thing that changed. Hibernate's "find, then lock" is the same story.

## Where each write's base is checked

A write must be unchanged since the snapshot of its own statement, and a checker's footprint has one snapshot. Only the third of these was built, so the costs of the others are arithmetic.

| option | cost at this level | cost to the default level |
|---|---|---|
| Refresh the writes and locks before each statement | A round trip for each statement, and quadratic: 10,000 single inserts with two indexes would ask about 150 million keys | none |
| An epoch for each key in a check | none | Another field in every check, and a branch in the checker's hottest loop. Early grants compare one snapshot |
| **Confirm the bases once, before the commit** | One round trip at commit | none |

The third reuses the question that a refresh asks, once for each statement that wrote. A checker forgets, and a new one knows only the last second, so bases are also confirmed when the oldest is half a
second old, and later the larger the transaction is.

Between two confirmations, a transaction that has lost a lock lays its writes over a row that it never saw. It cannot commit, but an index entry may then lead to no row. So a statement that finds
corrupt data first has its bases confirmed, and reports the conflict if there is one.

## Counters

We wanted three things of `SET n = n + 1` in a transaction block: that it passes others, that it never gives 40001, and that it gives PostgreSQL's answers. Any two are possible.
A bounded delta can be refused at commit. An unbounded one could pass, but applications read the counter next to get a unique number, or bump it to keep rivals out of what they do next. Two that have
passed each other can then only both get the same number, or deadlock where PostgreSQL does not. So in a block it locks its row. A statement that runs alone is still a delta, since its retry is unseen.

## Shared locks

`FOR SHARE` is a required read, which fences its holder but not the writer who comes next: if a sharer's lock lapses and it commits late, nothing tells the exclusive holder. For a row that is harmless. For an advisory
lock, whose purpose is to guard *other* rows, it is not. So a shared advisory lock is judged as a delta is, and leaves a record that stores nothing. That also gives the next exclusive holder its news, and so a newer snapshot.

A child's hold on its parent and a writer's on its table stay plain reads, since constraints and guards are checked anyway. Whoever then takes such a key exclusively runs its statement again at a fresh snapshot.

## What we got wrong

- We first asked the checkers at commit whether *every* lock was still held. pretix's migration failed with "a lock was lost" on a crowded machine, although nobody else was connected. A lock that only
  goes with a write needs no such question, so now only those that the client asked for are confirmed.
- PostgreSQL's isolation specs found three bugs that our own stories had missed. A transaction that had only locked was failed for what it had merely read. A statement that gave its rows back to break a cycle
  also gave back an *earlier* statement's shared lock, which was an old bug. And a claim sent ahead of a statement that then waited for a session's advisory lock made a deadlock that nobody could see. Until now it had lapsed after five idle seconds.
- `pg_blocking_pids` called two sharers each other's blockers, and showed no wait for an upgrade.

## Still open

- A transaction of some thousands of writes is confirmed less often than once a second, and so may not survive the replacement of a checker. [Smaller ones do](locks-that-went-unnoticed.md#a-move-is-not-a-fault).
- Deleting a parent whose foreign key has no index conflicts with every write to the child table.
- What the level costs by itself has not been measured. pretix runs at [half of PostgreSQL's rate](real-applications.md#the-rate).
- The simulator has no planted bug for the shared lock's rule, nor for the base of a transaction's outcome. One was tried for each, and survived the few hundred seeds that there was time for.
