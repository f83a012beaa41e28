# A swap missed the rows of a reloaded partition

Found by the tester who recorded clients' requests, a model.

## How it showed

A migration copied a partitioned table and swapped the copy in by renaming. Meanwhile a partition was truncated and loaded. The migration committed without those rows.

## Cause and fix

They are those of [the new subpartition](a-swap-missed-a-new-subpartition.md): `TRUNCATE` too brings new storage. The swap of a view or a schema had the same gap.

## Test

`schema/concurrent_migrations::a_swap_by_renaming_misses_no_reload_of_a_partition`, `a_swap_misses_no_row_in_a_partitions_new_storage`, and a mutant.
