# A lock was handed over across a missed generation

## How it showed

By reading, and then in a story of the checker. A checker gains some keys, and waits for their locks. It misses the next generation, in which a third checker has those keys and grants one.
It then hears of a later generation, in which they are its own again. If the first hand-over came only now, it confirmed that the first holder had held the lock all along.

## Cause

A checker that has missed a generation drops the locks that it has, but it went on waiting for those that were on their way.

## Fix

It gives those up too. Their transactions have lost their locks, as after a checker's failure.

## Tests

`so_is_one_that_a_third_checker_may_have_granted_meanwhile` in `crates/commit/checker/tests/stories.rs`.

## Attempts to break it

A second review only read the fix, and found nothing. A late transfer matches nothing that is awaited, so none of its queues is adopted. Nor is one that came early, since nothing is awaited after a missed generation.

A third tried it by reading too, and ran only the existing stories. A hand-over that comes early, late or twice is adopted only if its sender and generation are still awaited, so none gives a lock a second holder.
The fix acts only where the checker already dropped all of its locks, so it adds no occasion for a loss.

They also saw [an older bug](locks-were-lost-between-two-quick-generations.md), in which keys moved on before their locks had arrived.

## Cost

None.
