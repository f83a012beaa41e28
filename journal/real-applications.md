# Real applications

**The problem.** "Change the URL" held for none of 13 real applications, although every driver's tests passed.
**The decision.** One command installs seven of them, unmodified, and has eight clients do their real work through two gateways. Each run ends with an audit.
**The number.** All seven work. pretix sells at half of PostgreSQL's rate: 1.46 paid orders a second against 3.07, on six cores that it shares with the database.

## What they found

procrastinate fetches a job with `FOR UPDATE SKIP LOCKED` inside a function. At [READ COMMITTED](read-committed.md), a routine that takes a new lock has its statement run once more,
with its locks in hand. `SKIP LOCKED` then picked another row each time, so the statement gave up with 40001 after 16 runs. Our own stories had tested each half, and never both together.

River's migration down to its first version never ended. In one `DO` block it creates a table and then an index on it. The index locked the table, a new lock on a table has the statement run again,
and the next run created a table with another oid. A table that the transaction has created is now not locked at all.

That made us look for the same shape elsewhere, and we found it at once: a routine that inserted a row with a generated key, and then locked or deleted it, always ended in 40001.
Running a statement again converges only if it asks for the same locks each time. Rows that the statement has inserted now do not count, since nobody can have shared them.

## One ticket too many

Our first audit wanted exactly as many tickets sold as the quota, and a run with a killed machine sold 61 of 60. We suspected our locks. But pretix locks a quota only when a cart is about to expire.
Otherwise it counts the quota's orders and then its carts, in two statements, and a checkout that commits between them is in neither.
PostgreSQL also sold 61 of 60, in two of the three runs below, where we happened to sell 60.

An audit that merely allowed some overselling could not catch a lost lock. So there are now two events. The first is pretix as it comes, and may be oversold by one ticket for each other buyer.
At the second, carts expire so soon that every checkout locks, and not one ticket too many may be sold. When a machine is killed, it is during that one.

## The rate

Eight buyers and the database shared six cores, on a machine whose other cores were busy. Ours was a cluster of four machines on the loopback, with three copies of everything, and PostgreSQL 15 was one server with its defaults.
The runs alternated, each on a fresh database.

| paid orders a second | Ledgerline | PostgreSQL |
|---|---|---|
| As it comes, 60 tickets | 1.46, 1.54, 1.40 | 3.18, 3.07, 2.73 |
| Every checkout locks, 12 tickets | 0.91, 0.91, 0.39 | 1.50, 1.59, 1.35 |

An order is 660 statements, one after another, and they took 2.3 ms each. The simplest took 1 ms, and a commit 5.
The cores were full, so what counts is processor time. In a profile on a crowded machine, the gateways had 58% of the cluster's, sequencers 13%, switches 10% and storage 7%.
Within a gateway it is flat: 30% is the kernel, mostly waking threads, and about a tenth each is the allocator and the parser.

We had guessed that a gateway's cache of rows would close much of the gap, since most statements read a few small tables. Before it, one run gave 2.07 against 4.22, which is the same ratio.
Each statement still needs a fresh snapshot, and at this low rate nothing is batched: a snapshot's messages serve one statement, where in the on-sale they serve hundreds.

[An ORM's statement](an-orms-statement.md) goes on from here.

Untried: the database on cores of its own, which is how it would be used. A snapshot that is asked for while the client is still thinking cannot be used, since it would miss what commits meanwhile.
