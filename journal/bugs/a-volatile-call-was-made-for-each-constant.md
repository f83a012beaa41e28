# A volatile call was made for each constant of a list

Found by the tester of routines, sequences and text search, a model, as a lead.

## How it showed

`nextval(…) IN (7, 2, column)` drew three numbers, and PostgreSQL two.

## Cause

A list with a column became one comparison for each item.

## Fix

Its constants share one comparison if the left side is volatile. Other lists keep their form, by which indexes are matched.

## Cost

None.

## Test

`volatile_functions/number_of_calls::one_volatile_call_serves_a_lists_constants`.
