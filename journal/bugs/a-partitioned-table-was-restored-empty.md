# A partitioned table was restored and exported empty

## How it showed

`restore --table` and `export --table` of a partitioned table succeeded with no rows.

## Cause

Both read the table's own storage, and a partitioned table keeps nothing there.

## Fix

A restore reads every partition, and puts the columns in the parent's order. An export writes the partitions in their table's stead.

## Tests

`tests/bugs/feed/a_partitioned_table_is_restored_and_exported_whole.py`.
