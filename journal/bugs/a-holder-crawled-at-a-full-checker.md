# A holder crawled at a full checker

## How it showed

In seeds 3100000114, 3100000643 and 3100000891 of the simulator's `loads`, on d4c74552, the clients had not finished 30 s after the last fault. They took turns at making tables, and
each step of a turn took 2 s. In the first seed storage kept the past for only 300 ms, so every turn ended with "snapshot too old".

## Cause

Those who waited for a name took all the room that the checker had for claimants. [An earlier fix](waiters-kept-their-holder-from-going-on.md) let the holder's errands go on without their hints, but
only after 2 s of asking each. They then conflicted with each other, and asked again. The claim for a large commit's lane waited in the same way.

## Fix

A checker has room for 1,024 errands beyond its capacity. A commit that is turned away from its lane goes on without it at once, since a lane only keeps large commits from missing their deadlines.

## Tests

In crates/sql/session/tests/migrations.rs:

- `a_holder_gets_its_oids_and_numbers_although_its_waiters_fill_the_checker`, which now has a time limit
- `a_large_commit_does_not_wait_for_a_lane_at_a_checker_that_is_full`

## Attempts to break it

A second review looked at the room for errands, by reading alone, and found no fault. The room is bounded, and only admission depends on the new field, so no lock's order changes. The change to lanes was not looked at.

## Cost

A claim has a new field, `is_errand`. While a checker is full or its keys are moving, more large commits may be under way at once.
