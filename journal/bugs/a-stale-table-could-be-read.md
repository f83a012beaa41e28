# A stale table could be read

## How it showed

An import's read-only target showed a table's old rows beside the new rows of the others, so a reader saw half of a transaction:

- from the request for a cut-over until a replaced table had been copied again, and for good if the cut-over was called off before that;
- after the source had rewritten the table, as by `ALTER COLUMN … TYPE … USING`;
- after a partition had been dropped, detached, truncated, or attached with rows.

## Cause

The importer had no way to keep readers from a table. And it looked for what the stream does not carry only at the cut-over.

## Fix

One rule: no change is applied while a table that is set aside can be read. The importer lists those in the database's setting `ledgerline.stale_tables`, and a query
that names one fails with 55000, for every role and through views too. The list is part of the catalog, so it holds for open sessions, and after the importer is killed.
Revoking rights would not stop a superuser, and renaming would not stop a view. A table is also on the list while the cut-over copies it.

Before each commit, the importer compares the file of each table and partition with the last that it saw (`files.rs`). A table counts as rewritten if both its file and
a column have changed, so `TRUNCATE` and `VACUUM FULL` do not. It first waits until the source's own sessions can see the alterations that it has been sent.
A rewrite makes the target stand still, with all of it readable. A partitioned table goes on the list at once instead, since partitions are dropped daily.

## Tests

In tests/bugs/import: `a_cut_over_shows_no_old_rows_before_it_has_copied_a_table_again`, `a_table_that_the_source_rewrites_shows_no_old_rows` and `a_table_that_loses_or_gains_a_partition_shows_no_old_rows`.

## Attempts to break it

A second review tried 18 kinds of upkeep and of changes to partitions at a real source, `VACUUM FULL` and `CLUSTER` among them, and each cut-over ended with equal sides and an empty list.
Views, routines, prepared statements, cursors, `COPY` and open transactions at each level showed no old row beside a new one. Only the database's owner can set the list, and a role's own setting of that name does nothing.
A restored backup has the list, and the import clears it when it copies again. `restore --table` gives a listed table as it was stored. Found:

- `export` wrote a listed table's old rows. It now fails as a query does. The test is `an_export_shows_no_old_rows_of_an_imports_target`.
- A partition that was made, filled and truncated between two looks kept its rows in the target. A new partition is now trusted only if it still has its first file.
  The test is `a_new_partition_that_is_truncated_shows_no_old_rows`.
- If one transaction does all three, PostgreSQL keeps the file, and leaves no trace in its catalog.
- A partitioned table could not be read after `VACUUM FULL` or a `TRUNCATE` of the whole, which was new with this fix.

Both were mended by [publishing partitions under their own names](an-import-missed-a-partitions-truncation.md). A stream out of the target was not tried.

A third review read the rule of the first file, which can only distrust more. It made, filled and dropped a partition between two looks, in one transaction and in three, and the table could not be read until the cut-over.

## Cost

Two more queries to the source for each commit in the target. After a rewrite, following is suspended until the cut-over, and the source keeps its log.
The cut-over copies a table that is set aside, where it first compared it.
The list holds about 2,000 tables. With more, the import stops with 54000.
