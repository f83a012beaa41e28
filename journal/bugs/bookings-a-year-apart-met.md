# Bookings a year apart met

## Who found it

The tester of open leads, a model.

## How it showed

Under an exclusion constraint, the second of two transactions that booked one room a year apart got 40001.

## Cause

Each requires the gap between its neighbours to be unchanged, and a checker cannot tell whether a new entry there overlaps.

## Fix

When a commit is refused for such an entry, the gateway compares it with the transaction's own. If it is new and clashes with none, it is cut out of the gap, and the commit is made again.
The neighbours must still stay, since they keep out the ranges that begin beyond them.

## Tries and cost

To require only the booking's own span was considered. An earlier range that reaches into it has its key outside.

Each such entry costs a read and an attempt. **Still 40001 without an overlap:** beyond 256 entries. A neighbour that goes and a snapshot that has to move were [mended later](a-booking-failed-with-its-neighbour.md).

## Test

`tests/stories/constraints/bookings.story::bookings_that_do_not_overlap_both_commit`, and `crates/sql/session/tests/exclusions.rs`.
