# A lone upsert counted a sale twice

## Who found it

A tester, a model.

## How it showed

Under PostgreSQL's READ COMMITTED, a lone `INSERT … SELECT … ON CONFLICT DO UPDATE SET n = n + excluded.n` waited for a rival, and then added up the rival's new rows too.

## Cause

A lone statement with deltas leaves that level for snapshot isolation. It had two ways to a newer snapshot. A retry after a refused commit kept to its first run only if the statement had rows to find, which an `INSERT` has not.
And a wait within the statement, as for a key that a rival is inserting, simply moved the snapshot.

## Fix

Every such statement notes its first run. After either kind of wait it goes back to READ COMMITTED, locks its rows, and reads as it did at first (`session/run.rs`).

## Tries and cost

The docstring's cause is only the first of the two. The second was found by reading.

A lone upsert of counters allocates one more small record. One that has waited takes the general path, and reads its source from storage and not from the cache.

## Test

`tests/bugs/transactions/a_lone_upsert_of_counters_copies_no_row_that_came_while_it_waited.py`, and `a_lone_statement_with_counters_takes_no_row_that_came_while_it_waited` in `crates/sql/session/tests/after_waits.rs`.
