# A backfill was too large

## How it showed

An `UPDATE` that filled a column failed with 54000, although it may be of any size.

## Cause

It became a rewrite only if its old rows were too large.

## Fix

It also does if its new rows are, or its write set.

## Tests

- `an_update_whose_new_rows_are_too_large_rewrites_its_table`, in crates/sql/session/tests/loads.rs
- tests/bugs/schema/an_update_that_makes_rows_larger_may_be_of_any_size.py

## Attempts to break it

None yet.

## Cost

The new rows of such an update count against the statement's memory.
