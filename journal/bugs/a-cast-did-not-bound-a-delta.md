# A cast did not bound a delta

## How it showed

Two concurrent updates took a counter past the limit of `SET n = (n + 1)::smallint`.

## Cause

Any outermost cast was taken for the one back to the column's type.

## Fix

Only a cast to the column's own type and modifier allows deltas.

## Tests

In `crates/sql/session/tests/outcomes.rs`: `a_narrower_cast_in_the_update_of_a_counter_is_obeyed`.
In `tests/bugs/outcomes`: `a_cast_in_a_counters_update_bounds_it`.

## Attempts to break it

A second engineer, who did not write the fix, raced updates with a narrow cast inside a wide one, with narrow operands, and of a domain. None passed its limit.

## Cost

Such an update locks its row.
