# Any change of schema let a waiting statement take new rows

## How it showed

Under PostgreSQL's READ COMMITTED, a `MERGE` or a `DELETE` that had waited removed a row that was inserted meanwhile, because another session had made a temporary table.

## Cause

A second run [keeps to the snapshot of the first](a-second-run-met-new-rows.md), but did so only if the cluster's whole catalog was the same.

## Fix

A second run that still has the catalog of the first always keeps to it. One that has taken a newer catalog does so if each table that it reads was there at the first snapshot, as it is now.
A stable function may read any table, so then all count that the session can name.

## Tests

`tests/stories/locks/table_locks.story::a_waiting_statement_keeps_to_its_rows_beside_changes_of_schema`.

## Attempts to break it

A second review tried 16 locking cursors beside changes of schema, of their own and of a rival's. None took a new row. Those that can no longer keep to their first run
gave their rows in another order than PostgreSQL's. [That is fixed](a-locking-cursor-sorted-its-rows-anew.md).

## Cost

A second run with a newer catalog needs that of the first, which its gateway may have to load again.
