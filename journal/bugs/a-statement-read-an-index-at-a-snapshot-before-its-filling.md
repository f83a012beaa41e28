# A statement that had waited read an index at a snapshot from before its filling

Found by two testers of 0.5.0, models. It needs PostgreSQL's READ COMMITTED, and 0.4.1 does not have it.

## How it showed

An index became ready while a statement waited for a row, a key or a copy of its table. An `UPDATE` then changed none of its rows (S2), and `DELETE … WHERE NOT EXISTS` removed rows that had partners (S1).

## Cause

Such a statement may be planned again, under the newest catalog, and still reads at the snapshot of its first run. `had_same_tables_at` must allow that, and asked only the tables' guards.
Since 0.5.0, a plain index that becomes ready [touches no guard](../changes-that-writers-cannot-notice.md).

## Fix

`had_same_tables_at` is the one way to an earlier snapshot. It now also refuses a plan whose tables have an index that was being filled then, whatever the guards say. The statement would then start afresh, which is safe, but finds rows that PostgreSQL's does not.
So the session plans such a run under a catalog in which those indexes are still being filled, in `context/src/newer_indexes.rs`. Only a statement that calls a stable routine starts afresh, since that routine makes its own plans.

To store in each index the epoch from which it is whole would let every scan assert the rule. It was not built: the epoch is known only after the commit that would have to store it.

## Cost

A run that is planned again under a newer catalog loads the older one, which it did a moment later anyway.

## Tests

`a_statement_that_has_waited_reads_no_index_that_was_finished_meanwhile` in `crates/sql/session/tests/online_builds.rs` holds the build still at each of its moments, and has two mutants. Three reproductions in `tests/bugs/isolation` show it on real processes.
