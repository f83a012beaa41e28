# A retry found a constraint that then vanished

Found by the tester who recorded clients' requests, a model.

## How it showed

A restart cut off `ADD CONSTRAINT`. Its retry was told that the constraint exists, so the migration reported success. The constraint was then removed as abandoned.

## Cause

Neither the test for a taken name nor `pg_constraint` asked whether the constraint was finished.

## Fix

The name of an unfinished constraint or index gets 40001, and [`pg_constraint` leaves it out](a-dump-had-a-constraint-that-failed.md). So a retry succeeds once the abandoned one has been removed or dropped.

## Test

`schema/a_constraint_that_a_retry_finds_in_place_stays.py`. `an_unfinished_constraint_is_never_said_to_exist` forces the race.
