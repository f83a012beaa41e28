# A truncation named a root's partitions

Found by the tester of public reports, a model.

## How it showed

With one publication via the root and one not, a `TRUNCATE` named the partitions too. A subscriber that had only the root stopped.

## Cause

Each publication was asked by itself whether it names the table.

## Fix

A truncation goes by [the same route](a-lower-publication-voided-a-roots-filter.md) as a row.

## Test

`feed/a_truncate_names_only_the_root_that_a_partition_is_published_as.py`.
