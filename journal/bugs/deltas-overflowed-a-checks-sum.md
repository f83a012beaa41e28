# Deltas overflowed a check's sum

## Who found it

The tester of the commit path, a model.

## How it showed

Two deltas committed, and `CHECK (sold + held >= 0)` then overflowed for every update of the row.

## Cause

The bounds kept the counter within its type, but not the sums that conditions compute.

## Fix

Each such sum adds two bounds.

## Tries and cost

A delta whose condition adds to its counter evaluates those bounds. A plain `n >= 2` costs no more.

## Test

`tests/stories/isolation/concurrent_writes.story::deltas_leave_no_row_for_which_a_check_overflows`.
