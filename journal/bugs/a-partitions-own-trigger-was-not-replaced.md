# A partition's own trigger was not replaced

Found by the tester of SQL, a model.

## How it showed

`CREATE OR REPLACE TRIGGER` on a partitioned table got 42710 if a partition had its own trigger of that name.

## Cause

Only a copy was replaced.

## Fix

The statement first drops such triggers, for which it needs to own the partition.

The same find showed that a table which lacks its parent's check is attached, and given the check. That was left, since no row is wrong and migrations of 0.4.0 may rely on it. It has its own marked test, `a_table_that_lacks_its_parents_check_is_not_attached.py`.

## Test

`constraints/a_partitioned_tables_trigger_replaces_a_partitions_own.py`.
