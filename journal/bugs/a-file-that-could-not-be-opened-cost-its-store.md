# A file that could not be opened cost its store

Found by the developer who fixed [three damaged manifests](three-damaged-manifests-needed-a-backup.md), a model.

**How it showed.** Each of three stores had lost the end of another table file. All three were set aside, and nothing was served, although each row was sound on two.

**Cause.** RocksDB opens every table file with its store, and fails if one has no sound footer.

**Fix.** Such a store is opened with `paranoid_checks` and compaction off (`rocks/unopened.rs`). Each read that needs the file then fails, so no older version of a row shows through. The engine reports the file at once, and the repair of a bad block does the rest: it gives up the unreadable keys, and deletes the file only once a peer has vouched for them. The store is then opened strictly again. An empty file stands in for one that is missing.

To strike the file from the manifest was rejected: a crash before its keys were given up would show older rows, or none, as the truth.

**What is left.** A store is still set aside, with all its files, if the file is [in level 0](a-bad-file-in-level-0-costs-its-store.md), has the store's bookkeeping, or is missing while the manifest's end is in doubt. Without level 0 or the bookkeeping, it cannot tell which of its rows are current.

**Cost.** Until the file is deleted, RocksDB does not stop at a flush that fails. By reading, a store with both faults would wait, and report nothing more as durable, in place of ending its process.

**Tests.** `storage/three_stores_that_each_cannot_open_another_file_repair_each_other.py`, and those in `rocks/unopened.rs`, with two mutants.
