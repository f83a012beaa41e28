# The late commits lacked a table that was loaded across the backup's end

Found by the tester of the operator's tools, a model. It is in 0.5.0. Class S1.

**How it showed.** `export --missing-from` listed a table with 0 rows, although the standby lacked the whole table.

**Cause.** A large load's rows are committed ahead of its transaction, and had reached the backup. For a table that the backup's catalog lacked, the export compared with those hidden rows.

**Fix.** Rows in the backup count only where its catalog names them.
The export was also silent about tables that had been dropped, changes of the schema, and sequences. It now names each of those.

**Tests.** `backup/the_late_commits_include_a_table_that_was_loaded_across_the_backups_end.py` and `backup/the_export_of_late_commits_names_what_is_no_row.py`.
