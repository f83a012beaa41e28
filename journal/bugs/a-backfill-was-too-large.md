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

A second review filled 120 MB into 3,000 rows: in a table that another refers to, while shifting a unique column, with a duplicate, and under a savepoint that was
then rolled back. Each gave the right rows or the right error.

## Cost

The new rows of such an update count against the statement's memory.
