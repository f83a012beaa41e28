"""S5: A dropped table of rows of over 256 KiB keeps its disk for as long as nobody writes more such rows, although it was all of the store.

Promise: D108 (a dropped table's disk is freed once no snapshot sees its rows).
Cause: long values and their deletions go to a column family of their own (crates/commit/storage/src/engine/rocks/long.rs), which gets a file only from a flush that has any.
Its level 0 never has enough files for a compaction, and `Compaction::review` (compaction.rs) neither counts nor tunes that family. That part is by reading.
Seen 2 of 2 times. With CONTROL=1 the same bytes are in rows of 500.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long.
from _stores import *

expect_disk_to_be_freed(500 if os.environ.get("CONTROL") else 500_000, "DROP TABLE files")
