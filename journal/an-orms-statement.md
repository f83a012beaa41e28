# An ORM's statement

**The problem.** pretix sold at half of PostgreSQL's rate. An order is 605 statements, one after another, and none is prepared.
**The decision.** Share plans across comments, cache tables that are seldom read, and shorten the way to a snapshot. A fresh snapshot for each statement stays.
**The number.** 0.65 of the rate of PostgreSQL with three copies, from 0.57. The aim was 1, and **it is missed**.

## Measured

Eight buyers and the database shared six cores of a machine whose other cores were overloaded. There, two runs in a row differ by more than two builds do.
So all four systems were up at once, each with its own buyers, and took turns of five seconds. We counted statements in the last four, and give them as orders a second. Each figure is the mean of three turns.

| | first | second | third |
|---|--:|--:|--:|
| before (3824069) | 1.76 | 1.35 | 1.60 |
| after | 2.01 | 1.52 | 1.70 |
| PostgreSQL, three copies | 3.11 | 2.54 | 2.53 |
| PostgreSQL, one copy | 2.96 | 2.64 | 2.76 |

The changes were measured together, so the counts below are all that each can claim for itself. A machine with cores to spare was not tried.

## What an order waited for

| for each order | before | after | |
|---|--:|--:|---|
| Connections | 0 | 0 | Django keeps them |
| Statements that could share a plan | none | most | pretix puts a comment in each, often with the id of its task, and a comment ruled out a template. So did `LIMIT 1` in a subquery, for every literal after it |
| Lookups at storage | 700 | 120 | A table was cached only at 32 lookups a second, which most of an application's never reach |
| Snapshots | 570 | 570 | Each wakes two replicas of the sequencer, where it woke three, and no proxy |
| Questions to checkers | 180 | 155 | The parents of several foreign keys are now locked together |
| Commits | 50 | 46 | Only half are the application's. The others are `nextval` |

The cache of statements was also emptied whenever it had 256 KB of text, and pretix's 208 statements have 235 KB. It now has two generations.

## Why it is still slower

The cluster spends 0.55 to 0.6 s of processor time for each second that Python does, and PostgreSQL 0.24. The profile is flat, and the kernel's waking of threads leads it.
A cached read wakes one thread in PostgreSQL, and at least four here: its worker twice, and two replicas for the snapshot. A commit wakes about fifty.

## What failed

Our first rule for quiet tables counted lookups over a minute. Restoring the schema had scanned every table, at 256 lookups a scan, so one gateway filled its 128 places with tables that nobody used.
Lookups at storage rose tenfold. The rule now counts *occasions*, and a table that is read often displaces an idle one.

## Not built

| | would save | why not |
|---|---|---|
| A lease, so that a snapshot needs no question | Most of the gap, we guess | It rests on clocks |
| Blocks of sequence values at any rate | Half of the commits | Ids would no longer rise in order, at just the rates where applications rely on that |
| One block for the cluster, handed out by a checker | The same, and keeps the order | A new rule of safety, with `setval` and a change of checker to get right. This is the one to try next |
| Running a query at a tentative snapshot while the fresh one is fetched | Latency, and no processor time | Its rows would have to be held back |
