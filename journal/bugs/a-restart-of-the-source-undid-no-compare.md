# A restart of the source undid `--no-compare`

Found by a tester of the fixes, a model. It came with [an earlier fix](an-import-missed-that-its-source-went-back.md), and was in no release.

**How it showed.** After each clean restart of a PostgreSQL 15 source, `--cut-over --no-compare` compared every table while nobody could write.

**Cause.** Only a slot that was level with the target counted as proof that nothing was lost. PostgreSQL 15 does not save a slot whose position alone has moved.

**Fix.** The importer [looks for its last transaction](an-import-kept-rows-that-its-source-had-lost.md) in the source's log. With the same id, end and time, that is proof enough, and no table is marked.

**What is left.** An import of 0.4.0 that is taken over while its slot is behind still compares every table, since nothing shows whether its source has restarted. The message now says so.

**Test.** `import/a_clean_restart_of_the_source_does_not_undo_no_compare.py`.
