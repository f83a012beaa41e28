# Old versions filled the disks

Found by the tester of storage, a model, on 0.4.0.

**How it showed.** Bumping a counter in one row of 1 MB filled three disks of 800 MB within seconds, and all stores died.

**Cause.** Each version goes whole into the history. A store that was short of disk still kept a minute of that, and measured its disk only once a second.

**Fix.** The history is bounded in bytes: half of the room that there would be without it, and 16 MiB at least. That is judged after each flush too. The last half second always stays.
Snapshots also keep deleted rows in RocksDB's files, so a store with little room keeps a minute of them, and one with none ten seconds. A scratch file is freed only whole, so a short history now has files of 16 MiB.
A reader of an epoch that has gone is told at once that its snapshot is too old.

Storing each version as a difference would have spared this counter, but not a row that is rewritten whole.

**Tests.** `tests/bugs/storage/a_counter_in_a_long_row_fills_no_disk.py`, and the story `old_versions_give_way_before_they_fill_the_disk`, with a mutant.

**Cost.** One `statvfs` for each flush. On a small disk beside such a row, a transaction of a few seconds may get 40001.
