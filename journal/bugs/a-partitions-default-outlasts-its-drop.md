# A partition's default outlasts its parent's `DROP DEFAULT`

Found by the tester of the fixes before, a model.

## How it showed

The drop waits for a partition's `SET DEFAULT` and commits after it, yet the default stays.

## Cause

Not traced.

## Fix

None has been tried yet.

## Cost

None so far.

## Test

`schema/a_block_that_drops_a_default_meets_its_rival_on_a_partition.py`, which is marked.
