# A manifest's lost end passed for a torn one

Found by the tester of storage, a model, on 0.4.0.

**How it showed.** The last records of each replica's manifest read as zeros. All three opened an earlier state, and deleted their newest table files, which were sound.

**Cause.** A crash may leave zeros in place of an unsynced record, and nothing in the manifest tells that from the loss of synced ones. A manifest that was cut short passed in the same way, and nothing checked for a missing `CURRENT`.

**Fix.** Each flush syncs the manifest, and notes its name, its length and a checksum of its end in `rows/SYNCED`. A store whose manifest lacks that end is set aside whole, as is one that has table files and no `CURRENT`.
To call every end of zeros damage would let one loss of power set all three replicas aside.

If all replicas were set aside, their files were kept and their rows were not served. [A spare](three-damaged-manifests-needed-a-backup.md) has since mended that.

**Tests.** `tests/bugs/storage/a_manifest_with_a_zeroed_end_costs_no_table_file.py`, and `a_synced_end_that_is_lost_costs_no_table_file`, with a mutant.

**Cost.** Three small syncs for each flush, on the flusher's thread. 0.4.0 ignores the new file. Each start writes a manifest under a new name, so a note that 0.4.0 has left behind says nothing.
