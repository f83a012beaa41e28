# A materialized view that was never filled was copied as an empty table

## How it showed

We took partitions, every kind of index, policies, materialized views, exclusion constraints and sequences through a continuous backup, a standby, a restore and an export. One of 131 cases differed from what it should be.
`restore --table` of a view that was made `WITH NO DATA` succeeded, with no rows, although a query of that view fails with 55000.

## Cause

Exports and restores of one table read stored rows directly, and only the planner looked at whether a view is populated.

## Fix

Naming such a view is an error, and an export of the whole database leaves it out.

## Tests

`tests/bugs/feed/every_kind_of_object_works_in_a_restored_cluster_and_a_standby.py`.
