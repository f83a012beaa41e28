# A statement's rows came partition by partition

Found by the testers of connectors and of public reports, both models.

## How it showed

The events of one `INSERT` into a partitioned outbox overtook each other.

## Cause

A statement gathers its changes by table, and each table's steps went into the change list as it was written.

## Fix

A statement that writes several tables notes where it turns from one to another, in `RowOrder`. All its steps are added in that order before the first table is written.
A row still comes after one whose unique value it takes. A routine that reads one partition has its caller's rows of all partitions written early.
To write row by row would have been simpler, but would cost a round trip for each, and would judge uniqueness before the statement's end.

## Cost

About 32 bytes of memory each time that a statement turns to another table.

## Test

`feed/one_statements_rows_are_sent_in_their_order_across_partitions.py`. `feed/random_partitions_and_filters_are_sent_as_postgresql_sends_them.py` tries variants.
