# An aggregate's sort key repeated a volatile call

Found by the author of a nearby fix, a model.

## How it showed

Under a collation other than C, `array_agg(DISTINCT f())` and `mode() WITHIN GROUP (ORDER BY f())` called `f` twice for each row.

## Cause

The sort key was a further argument, with its own copy of the call.

## Fix

It reads the slot in which the value has been computed. The first try did that only under grouping sets, which the script caught.

## Test

The script `tests/stories/volatile_functions/computed_rows.story`.
