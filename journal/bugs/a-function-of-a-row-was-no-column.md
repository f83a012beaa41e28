# A function of a row could not be written as its column

Found by a reviewer of a nearby fix, a model.

## How it showed

`SELECT squares.area FROM squares` got 42703, where PostgreSQL calls `area(squares)`.

## Cause

Only the converse, `field(row)`, was known.

## Fix

A missing column of a relation is tried as a call. Stored SQL is written as that call, so a column that is added later does not hide it. `(value).function` is refused with 0A000, in place of 42703 or 42809.

Cost: as in PostgreSQL, a mistaken `t.count` is now an aggregate.

## Tests

The scripts `tests/stories/queries/calls_as_columns.story` and `tests/stories/differences/own_missing_forms.story`.
