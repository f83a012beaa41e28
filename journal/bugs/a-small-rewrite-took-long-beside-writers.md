# A small rewrite took long beside writers

**This bug is open.**

## How it showed

On fd00f39a, with 300 subscribers on saturated processors, a `CREATE INDEX` of 3,000 rows [had no answer after 40 s](../../tests/promises/RESULTS.md#on-fd00f39a-and-d2cb5c53), and an `ALTER COLUMN … TYPE` took 28 s.
Their table's writers went on, at 0.1 to 0.5 s for each transaction. Nothing was lost. 4f9b8974 fails the test too.

## Cause

By reading only. Once its first try has lost to a writer, the work goes in batches, and beside traffic those are committed one after the other (`ddl/task.rs`).
A batch seems to cover one bucket at most, however few rows that has. So a small table takes hundreds of commits, which is 3 to 5 s when commits are quick.

## Fix

None was tried. A gentle batch could go on into the next buckets until it has its rows.

## Tests

`tests/bugs/schema/a_small_table_is_rewritten_soon_beside_writers_while_commits_are_slow.py`.
