# A partition's rows had their root's later columns

Found by the testers of connectors and of public reports, both models.

## How it showed

With `publish_via_partition_root`, rows came with NULL in a column that their transaction went on to add or rename.

## Cause

The change list kept a partition's former definition, but not its root's. So the root was that of the commit.

## Fix

A former definition has the ancestors among its dependencies, and a change of an ancestor records one. The form is unchanged, so 0.4.0 reads it. What a gateway of 0.4.0 has logged still lacks the root.

## Cost

A change of schema logs the ancestors' definitions, without their lists of partitions, for each partition that its transaction has written.

## Test

`feed/a_partitions_rows_are_sent_with_the_columns_of_their_moment.py`. `feed/random_partitions_and_filters_are_sent_as_postgresql_sends_them.py` tries variants.
Its first runs differed where PostgreSQL 15 goes on describing a root by an old name or identity, so it makes PostgreSQL read those again.
