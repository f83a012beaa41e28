# A bound write follows a partition's name

**This bug is open.**

## Who found it

The tester of the upgrade's renewals, a model.

## How it showed

A bound `DELETE` that named both a partition and its parent deleted from another table, which its transaction had given the partition's name before the Execute. 0.4.0's code does the same.

## Cause

[A partition whose ancestor is in the plan](a-bound-insert-failed-for-another-partition.md) is not required to stay in it, even if the statement names it.

## Fix

None was tried.

## Test

`tests/bugs/outcomes/a_bound_write_does_not_follow_the_name_of_a_partition.py` is expected to fail.
