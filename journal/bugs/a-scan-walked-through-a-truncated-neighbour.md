# A short scan walked through the truncated table next to it

The tester of storage, a model, found it (S5). No release had it.

## How it showed

A scan that reached the end of its table took 340 to 690 ms, on the store's own thread, if the next table had been truncated or dropped while a snapshot was open.

## Cause

[Short scans reused one iterator](../a-cheap-miss.md), which therefore had no end. We had relied on RocksDB's limit of skipped keys, but that does not count rows which a deletion in their own file covers.

## Fix

Each scan makes its own iterator again, with its end. The crate cannot move an iterator's end, and the gain was not worth doing without the crate.

## Cost

About a twentieth of a scan that misses the index.

## Tests

`tests/bugs/storage/a_short_scan_does_not_walk_through_the_truncated_table_next_to_it.py`.
