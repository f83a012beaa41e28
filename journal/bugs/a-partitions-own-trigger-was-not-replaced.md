# A partition's own trigger was not replaced

Found by the tester of SQL, a model.

## How it showed

`CREATE OR REPLACE TRIGGER` on a partitioned table got 42710 if a partition had its own trigger of that name.

## Cause

Only a copy was replaced.

## Fix

The statement first drops such triggers, for which it needs to own the partition.

The same find showed that a table which lacks its parent's check is attached, and given the check. That was [mended later](a-table-was-attached-without-its-parents-check.md).

## Test

`partitions/constraints_and_triggers::a_partitioned_tables_trigger_replaces_a_partitions_own`.
