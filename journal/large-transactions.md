# A large transaction is spilled to staged storage

**The problem.** A transaction of many statements failed at 255 MiB, the size of one journal entry. The aim was 4 GB, with nobody stalled and routers within their memory.
**The decision.** Between two statements, give the tables that it has written most new, hidden storage, as a load does, and commit their writes there in small batches.
**The number.** 4.1 GB in 440 statements committed, with a peak of 152 MiB in a router and 928 MiB in the gateway. One entry of 240 MB had taken a router to 785 MiB.

## Options

| option | verdict |
|---|---|
| Larger entries | An epoch is applied whole, so [everybody waits](large-write-sets.md), and checkers would hold 20 million intents |
| Rows that are stored in place but not yet visible, with their transaction's id | The only way to let others write the same table. Every read would pay for the test, and checkers would still have to judge each row |
| A hidden table of changes, which readers lay over the real one until it has been merged | It costs only what is written. But scans at storage, the gateway's cache and the checkers would all need to know of it |
| Copy the table, and write to the copy | **Kept.** Nothing below the gateway changes, and it is what a huge `UPDATE` already did |

A spill is made only once the write set no longer fits, so no transaction that used to commit is treated differently. For that, a statement may write 255 MiB whatever earlier ones have, and the check comes
before the next statement. After the first spill, the staged tables are written out at every 32 MiB and before the commit, which is then small.

Only as many tables are copied as it takes to make the rest fit. So a long import that also adds to a hot counter does not lose to the sale.

## What is covered, and what is not

Covered: any mix of statements, at any isolation level, with triggers, cascades and foreign keys, on tables that the transaction has created, that are empty, or that nobody else writes meanwhile.

**Not covered:**

- **A table that others are writing.** The transaction gets 40001, even if they write other rows. Under READ COMMITTED they wait for it instead. So the 3 TB of orders cannot take a 4 GB transaction during a sale.
- A table of over 16 GB, since it would be copied whole, or one in a publication. The error is 54000, at the statement after the limit was passed.
- One statement of over 255 MiB that is not a plain load, `UPDATE` or `DELETE`: an upsert, a `MERGE` or a `DO` block, say.
- A rollback to a savepoint that has spilled writes after it. Savepoints with none are carried over, so drivers that wrap each statement in one work.
- The parents of its foreign keys are still judged by the checkers, each once. If their table is busy, the checkers may have forgotten too much by the end.
- A transaction of under 255 MiB is still one entry, and still [slows others](bugs/one-large-insert-stopped-everybody.md) for a moment.
- The rows pass through many journals, and not one. Only the last commit decides, and that is in one.

## Two traps

A batch whose outcome is unknown is sent again, and the first copy may still arrive later. For a load that is harmless, since it always puts the same rows. But a later spill may have changed such a row, and the
straggler would put the old one back. So each spill first commits a write of the key that every batch requires, which no earlier attempt can pass. That rule has no planted bug.

A notification's key has the number of writes before it, so that number must not fall when writes are forgotten.

## Measured

`benchmarks/bulk/at-size large_transaction` inserts four million rows of 1 kB, 10,000 to a statement, into a table with a row and a second index, and then adds to a counter in a tenth of them. It took 319 s, in a single
run on a machine with a load of 140 on 32 cores. Small commits to another table beside it had a p99 of 120 ms, and the slowest took 1.3 s. On such a machine that shows no more than that nothing failed.
