# A bound insert failed for another partition

## Who found it

The tester of the last fixes, a model. A fix of that day had caused it.

## How it showed

An insert into a partitioned table got 0A000 if its transaction dropped or detached another partition between its Bind and its Execute.

## Cause

[A portal](a-portal-followed-a-later-role.md) required every table of its first plan to be in its last, partitions too.

## Fix

A partition whose ancestor is in the plan is not required.

## Test

`tests/bugs/outcomes/a_bound_insert_outlasts_the_drop_of_another_partition.py`.
