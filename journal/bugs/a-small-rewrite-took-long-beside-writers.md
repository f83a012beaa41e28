# A small rewrite took long beside writers

## How it showed

On fd00f39a, with 300 subscribers on saturated processors, a `CREATE INDEX` of 3,000 rows [had no answer after 40 s](../the-recorders-first-runs.md#on-fd00f39a-and-d2cb5c53), and an `ALTER COLUMN … TYPE` took 28 s.
Their table's writers went on, at 0.1 to 0.5 s for each transaction. Nothing was lost. 4f9b8974 fails the test too.

## Cause

Once its first try has lost to a writer, the work goes in batches (`ddl/task.rs`). A gentle batch covered one bucket at most, however few rows that had, and beside traffic batches were committed one after the other.
With commits at a fifth of a second, one try of a batch takes 0.6 to 0.8 s, and there were 256 batches.

## Fix

A gentle batch covers eight buckets, and half as many after each loss. A batch that has taken 100 ms passes its turn on, since it is waiting and not working.

Seconds for the reproduction's rewrite, which did not end within 200 before. "A crowd" adds 30 clients that run `SELECT 1`.

| | as written | with a crowd | cores |
|---|---|---|---|
| An earlier try: further waves in one batch, doubling from batch to batch | over 200, twice | | shared with builds |
| Eight buckets, and the turn passes after a step and its longest rest | 32, 37, 30 | | shared with builds |
| And half as many after a loss | 14, 14, 22 | 30, 31 | shared with builds |
| And the turn passes after 100 ms | 22, 27 | 17, 36 | shared with builds |
| The same | 16, 23 | 8, 10 | eight free ones, four runs at once |

An index took 4 to 15 s in the last two rows. The margin to 40 s is small on a crowded machine: about half of all first tries lose to a writer.

Five drafts of a simulated test never reached the batches: the statement's first try won each time, in one to three commits.

## Tests

`tests/bugs/schema/a_small_table_is_rewritten_soon_beside_writers_while_commits_are_slow.py`.
