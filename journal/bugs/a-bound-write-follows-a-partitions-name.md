# A bound write follows a partition's name

## Who found it

The tester of the upgrade's renewals, a model.

## How it showed

A bound `DELETE` that named both a partition and its parent deleted from another table, which its transaction had given the partition's name before the Execute. 0.4.0's code does the same.

## Cause

[A partition whose ancestor is in the plan](a-bound-insert-failed-for-another-partition.md) is not required to stay in it, even if the statement names it.

## Fix

The binder lists the tables and views that the statement's names stand for, in order. At the Execute, the list of the Bind must still be there in that order, or the statement fails with 0A000.
A set would not do. Three neighbours of the bug kept the set of tables as it was, and deleted other rows too: a swap of two tables that the statement names, of two partitions, and of two views of one table.

## Test

In `tests/bugs/outcomes`: `a_bound_write_does_not_follow_the_name_of_a_partition.py` and `a_bound_write_does_not_follow_names_that_are_swapped.py`.
