# An import could not validate a key that a partition had twice

## How it showed

Found by the tester of connectors, a model. After the switch, each run failed with 42704.

## Cause

The target took the partition's own key for the inherited one, which so had another name.

## Fix

A missing name is passed over. The partitioned table's own validation comes last, and covers what is left.

## Tests

- `tests/bugs/import/an_import_validates_a_key_that_a_partition_has_twice.py`
