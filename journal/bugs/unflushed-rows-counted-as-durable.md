# Unflushed rows counted as durable after damage to a saved snapshot

## How it showed

A storage replica that had met a bad block in a saved snapshot reported a durable epoch that a crash then took back. Journals are trimmed on that word.

## Cause

The store is loaded again after any damage, and the flusher takes all that a load finds to be on the disk. Other damage closed RocksDB first, which flushes. This kind did not.

## Fix

`Store::fence_off` flushes and waits, whatever the damage was.

## Tests

[The reproduction](../../tests/bugs/cluster/a_damaged_saved_snapshot_makes_nothing_count_as_durable.py). The simulator's `damage_a_saved_snapshot` compares the report with a copy of the disk, and a mutant leaves out the flush.
