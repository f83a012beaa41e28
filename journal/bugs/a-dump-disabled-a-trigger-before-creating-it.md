# A dump disabled a trigger before creating it

Found by the tester of public reports, a model.

## How it showed

A restore failed with 42704 at a partition's `DISABLE TRIGGER`, if the partition's name sorted before its parent's.

## Cause

`pg_depend` did not lead from a partition's trigger to the original.

## Fix

It does, and from each trigger to its table.

## Test

`feed/a_dump_disables_a_partitions_trigger_only_after_creating_it.py`.
