# Opening a store deleted the files that its manifest did not list

Found by the tester who tried to break the fixes of storage, a model. 0.4.0 has it too.

**How it showed.** The manifest's end and `rows/SYNCED` both read as zeros on each replica. All three opened an earlier state, and deleted their sound table files.

**Cause.** RocksDB deletes every table file that the manifest does not list. Three fixes in turn had tried to recognise each kind of damage before it does, and any kind that they missed cost the files.

**Fix.** The one function that opens a store first opens it read-only, and moves the files that it does not list to `rows.unlisted`. They go once the store has made all its ranges durable, as of an epoch after its start. So the rule no longer rests on recognising damage.

There is one exception. If the disk is below its reserve, and a sound note shows that the manifest has all that was flushed, RocksDB may delete them. Otherwise the remains of a compaction that had filled the disk would keep the store from ever flushing.

We did not treat such a store as set aside. Most crashes leave unlisted files, and each would have had a peer read all its rows.

**Tests.** `tests/bugs/storage/a_zeroed_manifest_end_and_note_cost_no_table_file.py`, `an_end_that_is_lost_unnoticed_costs_no_table_file`, in which the note is sound but old, and `unlisted_files_are_kept_until_the_store_has_caught_up_and_flushed`. The last two have a mutant each.

**Cost.** A start reads the manifest once more. After a crash, unfinished files keep their disk until the next flush.
