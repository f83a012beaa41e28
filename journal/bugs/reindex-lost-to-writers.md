# A lone REINDEX lost to writers

## How it showed

With no fault, `REINDEX` of an index on an expression got 40001 whenever its table was being written.

## Cause

It read the table within its own transaction, which requires the table to stay unchanged.

## Fix

If it stands alone and loses, it runs again as a rewrite does. Each index then gets a stand-in, which is built as by `CREATE INDEX`. One commit gives the index the stand-in's entries, and removes that (`ddl/reindex.rs`).
The index keeps its oid, and serves throughout. A stand-in goes if the statement fails, or with its lease.

## Tests

In `tests/bugs/schema`: `a_lone_reindex_beside_a_writer_needs_no_retry.py` and `a_reindex_beside_writers_leaves_its_indexes_whole.py`.
`a_lone_reindex_misses_no_row_and_admits_no_duplicate_beside_a_writer` in `crates/sql/session/tests/online_builds.rs`.

## Attempts to break it

A second review rebuilt two unique indexes and another beside three writers. Meanwhile the statement was cancelled, its gateway was killed or paused, or a rival renamed, dropped or rebuilt an index, or rewrote or emptied the table.
Each time every index agreed with the table, no key was there twice, and no stand-in stayed.

## Cost

Beside writers it takes as long as `CREATE INDEX` does, after the attempt that lost. Meanwhile they keep both indexes, the catalogs show the stand-in as invalid, and another `REINDEX` of that table is refused.
If it fails, the indexes that it had finished stay rebuilt.
