# A load waited for a lane at a full checker

## How it showed

In seed 3100000114 of the simulator's `loads`, on d4c74552, seven clients took turns at making the same tables. Each failed after 2 s with "snapshot too old", for ever.

## Cause

Those who waited for the names took all the room that the checker had for claimants. The holder's batch claimed a lane, was turned away, and asked again for 2 s before it
went on without. By then storage, which in this seed kept the past for 300 ms, had dropped its snapshot.

## Fix

A commit that is turned away from its lane goes on without it at once. A lane only keeps large commits from missing their deadlines.

## Tests

- `a_large_commit_does_not_wait_for_a_lane_at_a_checker_that_is_full`, in crates/sql/session/tests/migrations.rs

## Attempts to break it

None yet.

## Cost

While a checker is full or its keys are moving, more large commits may be under way at once.
