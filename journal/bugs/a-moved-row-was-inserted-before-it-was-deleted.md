# A moved row was inserted before it was deleted

Found by the testers of connectors and of public reports, both models.

## How it showed

An `UPDATE` moved several rows between partitions. A subscriber that is keyed by the id alone stopped with a duplicate key.

## Cause

The rows that entered one partition came before those that left the next.

## Fix

[Steps keep the order of the rows](a-statements-rows-came-partition-by-partition.md). Only a step that gives up a unique value is ever brought forward, and an insert gives up none.

## Test

`feed/a_row_that_changes_partitions_is_deleted_before_it_is_inserted.py`.
