# A dump disabled a trigger before creating it

Found by the tester of public reports, a model.

## How it showed

A restore failed with 42704 at a partition's `DISABLE TRIGGER`, if the partition's name sorted before its parent's.

## Cause

`pg_depend` did not lead from a partition's trigger to the original.

## Fix

It does, and from each trigger to its table. With PostgreSQL's own rows alone, a partition of a partition still failed, as it does in PostgreSQL 15. So a copy depends on the triggers of all its ancestors.

## Test

`feed/a_dump_disables_a_partitions_trigger_only_after_creating_it.py` and `feed/a_dump_keeps_a_trigger_disabled_two_partitions_down.py`.
