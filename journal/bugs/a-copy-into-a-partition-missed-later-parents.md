# A COPY into a partition missed later parents

## How it showed

Found by the tester of constraints, a model. It failed with 23503 for a parent in a later batch.

## Cause

Batches were held back only for a key that names the table itself. A partition's key names its ancestor.

## Fix

An ancestor counts too.

## Tests

- [`a_copy_into_a_partition_may_refer_to_its_later_rows`](../../tests/bugs/constraints/a_copy_into_a_partition_may_refer_to_its_later_rows.py)
