# A row that left its partitioned table ended a session

Found by the fixer of waiting joins, a model. 0.4.0 does not have it.

**How it showed.** At PostgreSQL's READ COMMITTED, a `MERGE` into a partition that has partitions itself waited for a row. Its rival moved that row out of the partition, by way of the root. The `MERGE` got XX000, and its session ended.

**Cause.** `follow_to_partition` took the row's new leaf to be one of its own table's.

**Fix.** Such a row counts as deleted, as it does for a statement that names a leaf.

**Test.** `locks/table_locks::a_write_that_waited_survives_a_row_that_leaves_its_partitioned_table`
