# A founder that had flushed nothing vouched for a range that it was joining

## How it showed

Storm 32000454. In a cluster's first two seconds, one topology took a range from a storage node and made it join the same range again. The node called its copy safe at once,
although it would have had nothing after a crash. No commit was lost.

## Cause

A founder with an empty disk counts as durable at epoch 0, because it replays the journals from their start. But a node does that only if it is a replica of some range, and this one was only joining.

## Fix

Until its first flush, a node vouches only for the ranges of which it is a replica.

## Tests

`nor_are_the_rows_of_a_founder_that_joins_its_own_range_again` in `crates/commit/storage/tests/stories`. The seed is in `seeds_that_once_failed_keep_every_promise`. A change to any role may send it down another path.

## Attempts to break it

A second review wrote that story, which fails without the fix. The founder vouches while it is a replica, stops when it only joins, and vouches again after its first flush.

## Cost

Such a move waits for the node's first flush, which is at most 20 s after its start.
