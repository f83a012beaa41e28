# A cancelled index build went on waiting for a writer

Found by the tester of schema changes, a model.

## How it showed

Under PostgreSQL's READ COMMITTED, `CREATE UNIQUE INDEX CONCURRENTLY` gave no 57014 for as long as one writer stayed open.

## Cause

The last commit of a build, and the one that removes a failed build, waited for the table's lock where nothing could interrupt them.

## Fix

All but their commits can be interrupted. After that, the removal waits only briefly, and then leaves the index to its lease.
The lease's removal took no lock, and so would have failed the idle writer with 40001. It now asks for the lock too, and tries again later. So the unfinished index stays until about a minute after the writer ends.

## Test

`waiting_builds::a_build_that_times_out_neither_waits_for_an_idle_writer_nor_fails_it` and `tests/bugs/schema/a_cancelled_index_build_does_not_wait_for_an_idle_writer.py`.

## What this fix caused

The tester of these fixes, a model, found that a cancelled `ADD CHECK` stayed in force for as long as the table's writers overlap (S5). Each try at removing it waits only 100 ms for them. To wait longer would stop new writers meanwhile, and not to wait would fail the open ones.
But a writer that goes on enforcing a check does no harm. So the removal of an unfinished check is now [a change that writers cannot notice](../changes-that-writers-cannot-notice.md), and waits for nobody.
An unfinished index or foreign key still needs a moment without writers. PostgreSQL leaves a cancelled concurrent build's index until somebody drops it. `schema/a_cancelled_change_of_a_busy_table_goes_away.py` is the test.
