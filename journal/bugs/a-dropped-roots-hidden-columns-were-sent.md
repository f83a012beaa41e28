# A dropped root's hidden columns were sent

Found by the testers of connectors and of public reports, both models.

## How it showed

A transaction wrote a partitioned table and dropped it. Its rows came under the partition's name, without the root's column list and filter.

## Cause

The root was sought in the catalog of the commit. If it was not there, the row was sent as the partition's.

## Fix

[The root of the change's moment](a-partitions-rows-had-their-roots-later-columns.md) is used. If 0.4.0 logged the transaction, nothing tells of the root, and the dropped table's rows are not sent.

## Test

`feed/a_roots_column_list_holds_although_it_is_then_dropped.py`.
