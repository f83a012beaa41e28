# Detaching an empty partition stopped a sale

Found by the tester who worked as a user, a model.

## How it showed

With a foreign key to the partitioned table, `DETACH` or `DROP` of any partition stopped checkouts for 18 s under PostgreSQL's READ COMMITTED. At the default level it hardly ever got through.

## Cause

The key was validated for the whole referring table, which had to stay unchanged.

## Fix

A detached partition that is empty needs no search. Otherwise only the children within its bounds are read, and only that range of their index is required. Without such an index, or without bounds, the table is still scanned.
To look up each of the partition's keys would also serve hash partitions, but takes a lookup for each of its rows, and a dropped partition may no longer be readable.

## Test

`schema/validation_beside_writers::a_partition_goes_beside_new_children_of_the_others` and `schema/validation_beside_writers::the_children_of_a_partition_are_found_under_any_bounds` and `tests/bugs/schema/an_old_partition_goes_at_once_during_a_sale.py`.
