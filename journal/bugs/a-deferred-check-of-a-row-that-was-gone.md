# A deferred check was made of a row that was gone

## How it showed

`COMMIT` failed with 23503 for half a `MATCH FULL` key whose row had been rolled back or mended.

## Cause

Deferred checks were no part of what a savepoint restores, and half a key was refused without looking for a row that had it.

## Fix

They go with their savepoint, and the commit looks for the row.

## Tests

In `crates/sql/session/tests/outcomes.rs`: `a_deferred_check_is_only_of_rows_that_are_still_there`.
In `tests/bugs/outcomes`: `a_deferred_check_is_only_of_rows_that_are_still_there`.

## Attempts to break it

A second engineer, who did not write the fix, mended, deleted and nulled the row, and left other rows with either half of a key. All agreed with PostgreSQL.

## Cost

None.
