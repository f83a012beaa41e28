# A partition's default outlasts its parent's `DROP DEFAULT`

Found by the tester of the fixes before, a model.

## How it showed

The drop waits for a partition's `SET DEFAULT` and commits after it, yet the default stays.

## Cause

The drop had nothing to do at its snapshot. Such a statement compared its subjects with the present catalog only in the run that took their turns.
That run was made again, because the schema had changed. The snapshot could not follow, and the second run held the turns already, so it compared nothing.

## Fix

Every run compares them. The search for the same mistake found [another](a-change-missed-a-partition-that-it-left-alone.md).

## Cost

One more fresh snapshot for a change that does nothing, if its transaction holds the turn already.

## Test

`schema/concurrent_migrations::a_block_that_drops_a_default_meets_its_rival_on_a_partition`, and a mutant.
