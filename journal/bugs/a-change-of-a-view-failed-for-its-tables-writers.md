# A change of a view failed for its table's own writers

## Who found it

The tester of the fixes of transactions, a model.

## How it showed

Under PostgreSQL's READ COMMITTED, a migration replaced a view, read its table, and got 40001 because somebody had written that table. 0.4.0 commits it.

## Cause

[The fix for writers through a view](a-view-changed-past-its-writers.md) required all reads of the table.

## Fix

At that level only the reads before the change are required. The view's lock protects the later ones.

## Tries and cost

A migration that reads first can still fail, since nobody records whether a write came through the view.

## Test

`tests/stories/locks/table_locks.story::a_change_of_a_view_does_not_fail_for_its_tables_own_writers`.
