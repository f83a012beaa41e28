# A swap missed the rows of a new subpartition

Found by the tester who recorded clients' requests, a model.

## How it showed

A migration copied a partitioned table and swapped the copy in by renaming. Meanwhile a subpartition was added and written. The migration committed without those rows.

## Cause

The change required what was read in the storage that it knew of, and the definition of the renamed table. The rival changed only a partition's definition, and wrote to new storage.

## Fix

A change that takes something away from a table, or replaces a view that writes it, requires the definitions of the whole family. It does so whether or not it has read them, since the copy may follow the rename.
A change that takes nothing away, such as a new partition, does not.

## Cost

Such a transaction gets 40001 if any member is changed before it commits.

## Test

`schema/concurrent_migrations::a_swap_by_renaming_misses_no_row_of_a_new_subpartition`, `a_swap_misses_no_row_in_a_partitions_new_storage`, and a mutant.
