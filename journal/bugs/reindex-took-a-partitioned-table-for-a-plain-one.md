# REINDEX took a partitioned table for a plain one

Found by the testers of backups and upgrades and of open leads, both models.

## How it showed

`REINDEX TABLE` rebuilt no partition's index. `REINDEX DATABASE` failed with 40001 beside writers of a partition.

## Cause

It rebuilt the partitioned table's own index, which has no entries. The partitions inherited its stand-in as a new index.

## Fix

A table or an index that is named stands for its family, and only leaves are rebuilt.

## Test

`backup/reindex_of_a_partitioned_table_rebuilds_its_partitions.py` and `backup/reindex_of_a_database_works_beside_writers_of_a_partition.py`.
