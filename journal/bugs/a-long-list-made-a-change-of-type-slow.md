# A long list made a change of type slow

Found by a tester of the fixes, a model.

## How it showed

`ALTER COLUMN TYPE` ran for over 20 s if a check listed 4,000 values. It was new with 8106ef5e.

## Cause

To find the implied casts, the whole expression was copied and bound for each operand.

## Fix

Like items of a list or an array are tried together, and a trial binds only the nearest condition around the operand.

The work still grows with the square of the number of results in one `CASE`, or of arguments in one call.

## Test

`schema/a_column_with_a_long_list_in_its_check_gets_another_type_in_time.py`.
