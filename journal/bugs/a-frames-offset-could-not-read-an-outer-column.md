# A frame's offset could not read an outer column

## How it showed

`ROWS width PRECEDING` failed with 42P10 if `width` was a column of an outer query.

## Cause

The binder rejected an offset that read any column.

## Fix

It rejects only those of the window's own query, as it does for `LIMIT`. An offset that is NULL now fails with 22004, as in PostgreSQL.

## Tests

`queries/window_functions::a_frames_offset_may_read_an_outer_column` and `queries/grouping::keys_and_casts_that_postgresql_accepts_are_accepted` in `tests/stories`.

## Attempts to break it

A second review tried outer offsets of `ROWS`, `RANGE` and `GROUPS`, in subqueries and under `LATERAL`, and ranges over NULL, NaN, infinity and the largest integers. All agreed with PostgreSQL.

## Cost

None.
