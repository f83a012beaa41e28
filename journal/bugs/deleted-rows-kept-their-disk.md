# Deleted rows kept their disk for a week

Found by the tester of storage, a model, on 0.4.0.

**How it showed.** A table that was nearly all of a store kept its disk in three cases: storage restarted soon after its `DROP`, its rows were over 2 KB and were deleted, or they were over 256 KiB.

**Cause.** The last level is rewritten early once a sixteenth of the store has been deleted. That count was only in memory, took every row for 128 bytes, and left out the long values. Their family also never gathered enough files for a compaction.

**Fix.** The count is kept in `rows/DELETED`. A flush looks up at most 32 of its deleted rows to learn their size, and counts both families. While rewriting, one file of long values is enough for a compaction.

**Tests.** `tests/bugs/storage/a_dropped_tables_disk_is_freed_despite_a_restart.py`, `tests/bugs/storage/deleting_wide_rows_frees_their_disk.py`, `tests/bugs/storage/dropping_a_table_of_long_rows_frees_its_disk.py`.

**Cost.** Those lookups and one small, unsynced write for each flush, on the flusher's thread. 0.4.0 ignores the file.
