# A moving row left index entries behind

## How it showed

After an `UPDATE` had moved a row to another partition, a query by an index failed with XX001.

## Cause

The new partition's `BEFORE INSERT` trigger updated the old row, after the statement had last seen that it was unchanged. A policy's function could do the same.

## Fix

The statement looks once more after both, and fails with 27000.

## Tests

In the session's `tests/stories/partitions/partitions.story` and `tenants.rs`.
