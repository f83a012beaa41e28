# An import kept rows that its source had lost

Left open by [an earlier fix](an-import-missed-that-its-source-went-back.md), whose author, a model, named it. It is in 0.4.0.

**How it showed.** The source went back to a copy of its disk, and wrote past the target's position before the importer reached it. Until the cut-over the target had the lost rows, and lacked some new ones.

**Cause.** The importer could not tell that from a restart that had lost nothing. To copy again after each restart would cost too much, so it only warned.

**Fix.** Each commit in the target records the id, the end and the time of the source's last transaction. After a restart, the importer peeks at the slot up to the target's position. If the last transaction there is not the recorded one, the copy starts again.

**What is left.** An import of 0.4.0 has no such record until this release has applied one of its transactions. If its slot is behind, the cut-over compares every table.

**Cost.** One more `UPDATE` in each of the importer's commits. After a restart, the source decodes twice what its slot had not recorded.

**Tests.** `import/an_import_keeps_no_rows_that_its_source_has_lost.py`, and `an_import_copies_again_from_a_source_that_went_back` among the cluster's tests.
