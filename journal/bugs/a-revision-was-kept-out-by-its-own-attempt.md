# A revision was kept out by its own attempt

## How it showed

In seed 3500000168 of the simulator's `loads`, just after 4533ae3e, two batches of a load were refused at every try, for 25 s after the last fault.

## Cause

Their early checks took all the room that the checker had for attempts, which was two. It then refused their revisions for want of room. They gave up, and began again in step.

## Fix

A revision takes the room of the check that it replaces.

## Tests

- `a_revision_needs_no_further_room`, in crates/commit/checker/tests/stories.rs

## Attempts to break it

A second review saw the test fail without the fix, and checked the bound by reading. A huge revision waits beside the check that it replaces, and counts against the next one, so the limit is passed by one at most.

## Cost

None.
