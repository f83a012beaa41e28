# A parent's row was read as an index entry

Found by the tester of constraints, a model.

## How it showed

Once a partition had made the referenced index its primary key, each new child failed with XX001 at PostgreSQL's READ COMMITTED.

## Cause

Three places asked whether the index is the primary key of the partitioned table, and not of the partition. A first fix mended one of them, and the test still failed.

## Fix

All use `row_test`, which goes by the storage that the parent's key lies in.

## Test

`partitions/constraints_and_triggers::a_child_finds_a_parent_whose_partition_has_made_its_index_a_primary_key`.
