# Three damaged manifests needed a backup

Found by the developer who fixed [the manifest's lost end](a-manifests-lost-end-passed-for-a-torn-one.md), a model.

**How it showed.** With the manifest or `CURRENT` damaged on each replica, all three stores were set aside. Every table file was sound, and no row was served.

**Cause.** Each store has its own files, so no peer can supply its manifest.

**Fix.** Each flush appends what the manifest has gained to `rows/SPARE`. A start puts a damaged or missing manifest back from that, and takes a lost name from the note if there is only one manifest. Each start now leaves a note too.

RocksDB's own repair was no choice, so we did not try it. Our files are ingested, and only the manifest has their order. A repair could bring old versions back.

**What is left.** A store is still set aside if its spare is damaged too, if it has lost a compaction's record since its last flush, or if a table file cannot be opened. If that happens to all replicas at once, their files are kept, and it takes a backup.
The last case has since been [mended for most files](a-file-that-could-not-be-opened-cost-its-store.md).

**Tests.** `a_damaged_manifest_is_mended_from_its_spare`. `tests/bugs/storage/a_manifest_with_a_zeroed_end_costs_no_table_file.py` now finds all its rows.

**Cost.** One more small sync for each flush, on the flusher's thread. 0.4.0 ignores the file.
