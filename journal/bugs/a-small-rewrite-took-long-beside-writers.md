# A small rewrite took long beside writers

**This bug is open.**

## How it showed

On fd00f39a, with 300 subscribers on saturated processors, a `CREATE INDEX` of 3,000 rows [had no answer after 40 s](../../tests/promises/RESULTS.md#on-fd00f39a-and-d2cb5c53), and an `ALTER COLUMN … TYPE` took 28 s.
Their table's writers went on, at 0.1 to 0.5 s for each transaction. Nothing was lost. 4f9b8974 fails the test too.

## Cause

By reading only. Once its first try has lost to a writer, the work goes in batches, and beside traffic those are committed one after the other (`ddl/task.rs`).
A batch seems to cover one bucket at most, however few rows that has. So a small table takes hundreds of commits, which is 3 to 5 s when commits are quick.

## Fix

One was tried, and is not merged: [a gentle batch goes on into the next buckets](../patches/batches-across-buckets.patch) until it has 128 rows. The number of buckets doubles with each batch, and falls to one after a loss.
The reproduction held in one run of three. With its limit raised to 200 s, neither that build nor f5dc6790 finished, in two runs each, on nine cores that were shared with builds.
So no gain was shown, and the number of batches may not be the whole cause. Count the lost batches and the rests next.

Five drafts of a simulated test never reached the batches: the statement's first try won each time, in one to three commits.

## Tests

`tests/bugs/schema/a_small_table_is_rewritten_soon_beside_writers_while_commits_are_slow.py`.
