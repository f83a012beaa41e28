# An import followed changes by a key that the stream does not have

## How it showed

Rows whose primary key has a generated column overwrote each other. Updates of a partition with its own primary key were dropped.

## Cause

The stream has no generated columns, and what remained of the key was taken to be unique. A partition's old rows are logged by its own identity, which was not held against its table's.

## Fix

A key counts only if the stream has all of it and it cannot be deferred. Each partition's identity must include its table's key. Otherwise the check asks for `REPLICA IDENTITY FULL`. If the stream still has two rows with one key, or an update that names no row, the table is copied again at the cut-over.

## Tests

In `tests/bugs/import`: `import_keeps_rows_whose_key_is_partly_generated.py`, `import_follows_updates_of_partitions_with_their_own_keys.py`, `an_altered_source_is_cut_over_with_all_its_rows.py`.

## Attempts to break it

A second engineer, who did not write the fix, tried a deferrable key whose values were swapped, a generated column in an identity index and in `INCLUDE`, keys that differ only in scale, and rows with long values that moved between nested partitions with reordered columns. These held. Two rows of a table without a key were confused if their `bpchar` values differed only in trailing spaces, and the cut-over was called off. That is [fixed since](an-import-deleted-a-row-that-looked-alike.md).

## Cost

Such tables are followed by whole rows, which is slower.
