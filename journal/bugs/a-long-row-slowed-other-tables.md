# A long row slowed the scans of other tables

## How it showed

Once a table had ten rows of 40 MB, counting the ten rows of another table stopped all storage processes, and everybody's reads failed with 40001.

## Cause

A long row lay in a block of RocksDB that is too large for its cache. A seek reads the block that it ends at, and a scan has 256 seeks. So the same long rows were decompressed again and again.

## Fix

A value of 256 KiB or more is kept in a second column family, and the first has a short stand-in. The long value is read only by its own key. Both families are written in one batch and flushed
together. Storage's cache of rows also stops a fill before a long row.

RocksDB's blob files would have been less code. But they are not counted in the size of a range, and an ingested file keeps its long values in its blocks.

## Tests

`a_scan_reads_no_long_row_that_is_beyond_its_keys` and `long_rows_are_read_measured_replaced_and_deleted_like_any` in `crates/commit/storage/tests/stories/main.rs`, and `tests/bugs/limits/a_long_row_does_not_slow_the_scans_of_other_tables.py`.

## Attempts to break it

A second review went through the writes, range deletions, flushes, ingestion, forks and salvage of both families. Then a cluster with a slot took 1,063 random transactions that overwrote rows of
5 bytes to 700 KB with each other, added to them, deleted them and truncated. Its storage processes were killed, singly and all at once, three disks were emptied, and it was scaled out. Scans in both
directions matched a model, at the present, at old snapshots and after a restore, and `verify` passed. A directory of 0.3 is refused, so there is no old store to convert.

A crash between the ingestion of a copy's two files leaves long values without stand-ins. Nothing reads them, but they take room until their keys are written or dropped. That was left as it is.

A third review went through crashes between flushes and ingestions, range deletions from before the second family was made, forks and salvage, and found nothing. It ran nothing.

## Cost

The stored form has changed, but only for a store that has had a long value. There each write also asks a filter whether its key had one, and the second family has write buffers of its own. Long rows are not kept in RocksDB's cache.
