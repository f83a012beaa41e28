# A booking failed with its neighbour

## Who found it

The fixer of [an earlier bug](bookings-a-year-apart-met.md), and a tester of that fix. Both are models.

## How it showed

Under an exclusion constraint, a booking that overlapped nothing got 40001 if its neighbour was cancelled. Beside a rival's new booking it also did if it had to move its snapshot, or had created a temporary table.

## Cause

Only the session could compare two entries, and only at commit. It could not look beyond a neighbour. And it knew a gap by the shape of its read, which a change of schema also gives to other reads.

## Fix

A gap is marked as one, and the transaction is given the index's rule. So a refresh judges a rival's entry as a commit does (`state/gaps.rs`).
If that entry was stored at the snapshot, the gap first grows to the next entries that are still checked.

## Tries and cost

The first version compared a rival with the write set, as the old code did. But a booking that was rolled back has told its client that the time was free, so a refresh or a serializable commit must not pass one that overlaps it.
The transaction now remembers each entry that it has checked, which costs a key for each.

A neighbour that has gone costs a read and an attempt. A staged load still fails for any change in a gap of another table.

## Test

In `tests/stories`, `constraints/bookings::a_booking_outlasts_the_cancellation_of_its_neighbour` and `constraints/bookings::a_booking_beside_a_temporary_table_outlasts_one_that_does_not_overlap`.
`crates/sql/session/tests/exclusions.rs` has the overlaps that must still fail, and its tests catch four mutants.
