# ACCESS SHARE locked only one name

## Who found it

A tester, a model.

## How it showed

After `LOCK TABLE … IN ACCESS SHARE MODE` of a partitioned table or a view, another session could truncate a partition or the view's table.

## Cause

That mode is a lock on a name, and only the object that the client had named was locked.

## Fix

It also locks what a view reads, and all partitions unless it says `ONLY`. `ACCESS EXCLUSIVE` locks the partitions' names too.

## Tries and cost

Nothing else was tried. It takes two keys more for each such object.

## Test

`tests/stories/locks/table_locks.story::access_share_holds_up_a_change_of_a_partition_and_of_a_views_table`
