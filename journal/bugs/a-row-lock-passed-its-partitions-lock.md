# A row lock passed its partition's lock

## Who found it

The tester of open leads, a model.

## How it showed

Under PostgreSQL's READ COMMITTED, `FOR UPDATE` through a partitioned table locked rows of a partition that another held exclusively.

## Cause

It locked only the table that it named.

## Fix

It first locks the partitions of the rows that it has found.

## Tries and cost

That is one more round trip, in such a database only.

## Test

`tests/stories/waits/rechecked_rows.story::a_locked_partition_keeps_out_a_lock_by_way_of_its_table`.
