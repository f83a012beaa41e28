# A refresh found its own view empty

Found by the tester of constraints, a model.

## How it showed

A materialized view that read its last rows through a view or a function lost them.

## Cause

The query ran under the catalog in which the view already had its new, empty storage.

## Fix

While the query runs, the session sees the view as it was. Only the rows that are written go to the new storage. A refresh that reads a view which was never populated fails with 55000; PostgreSQL 15 finds it empty.

## Test

`views/stored_and_writable_views::a_refresh_reads_the_views_old_rows`.
