"""S5: Deleted rows of over 2 KB keep their disk for a week, even if they were all of the store. So do those of a dropped table of up to about 16,000 such rows.

Promise: D108. docs/runbook.md allows that week only "while they are under a sixteenth of a store".
Cause: `RocksWriter::write` (crates/commit/storage/src/engine/rocks/batch.rs) counts every deleted row as `DELETED_ROW_BYTES`, 128, whatever its size. So
`Compaction::review` (compaction.rs) never sees a sixteenth, and leaves `bottommost_file_compaction_delay` at a week for the files that have the rows beside their tombstones.
Seen 2 of 2 times. With CONTROL=1 the same bytes are in rows of 500.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long.
from _stores import *

expect_disk_to_be_freed(500 if os.environ.get("CONTROL") else 20_000, "DELETE FROM files")
