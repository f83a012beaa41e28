# A primary key USING INDEX left NULLs in partitions

## How it showed

Found by the tester of constraints, a model. `ADD PRIMARY KEY USING INDEX` succeeded on a partitioned table with NULLs in the key.

## Cause

The index kept its oid and changed its kind, so no partition was rewritten. Only that rewrite would have tested the rows.

## Fix

`USING INDEX` on a partitioned table gets 0A000, as in PostgreSQL. And `partition/check.rs` judges each family that a change touches, in the resulting catalog.
Among other things, each copy must have its original's kind, and a column that has become NOT NULL must have its rows tested. A flaw that was there before is let through, or a table with two could never be mended.

## Tests

- [`a_primary_key_using_an_index_of_a_partitioned_table_admits_no_null`](../../tests/stories/partitions/constraints_and_triggers.story)
- The session's script `tests/stories/partitions/partition_families.story`
