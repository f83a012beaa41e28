# An old index kept its table from new partitions

Found by a tester of the fixes, a model.

## How it showed

If 0.4.0 had made a unique index whose function calls `now()`, a new partition got 0A000. It was new with 0eb847c7.

## Cause

A change may keep an object's old faults, but the partition is a new object, so its copy of the index counted as new.

## Fix

A copy is excused if the index that it copies had the same fault before, at any depth. To excuse every copy in the binder would have made the fault new at `DETACH`.

## Test

`backup/an_old_table_whose_index_asks_for_the_time_gets_a_new_partition.py`.
