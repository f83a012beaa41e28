"""S5: If storage restarts within five minutes of a `DROP TABLE`, the table keeps its disk for a week, although it was all of the store.

Promise: D108. docs/runbook.md allows that week only "while they are under a sixteenth of a store".
Cause: `Compaction` (crates/commit/storage/src/engine/rocks/compaction.rs) keeps `deleted_bytes` and `rewrites_since` only in memory. By then the rows and their range
deletions share files of the last level, since snapshots still saw them. The new process puts off rewriting those by `REWRITE_DELAY`.
Seen 2 of 2 times. With CONTROL=1 there is no restart.
"""
# Expected to fail until its bug is fixed.
# Slow set: takes long.
from _stores import *

expect_disk_to_be_freed(500, "DROP TABLE files", lambda c: os.environ.get("CONTROL") or c.do("restart", "--keep-gateways").check_returncode())
