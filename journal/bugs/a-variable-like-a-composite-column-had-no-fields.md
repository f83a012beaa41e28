# A variable that is declared like a composite column had no fields

Found by a reviewer of a nearby fix, a model.

## How it showed

With `v held.seat%TYPE`, `v.id` failed, and so did a row with too many fields.

## Cause

Only a variable of the type `record` had fields.

## Fix

This one has too, and keeps its composite type.

The other cases of `queries/odd_rows_in_routines_are_taken_as_in_postgresql.py` were left. Two would return a row of another shape than the function declares, and the rest would fail routines that work.

## Test

The script `tests/stories/routines/composite_variables.story`. Its first form gave the variable a bare string, which only PostgreSQL rejects, like the last case of the marked test.
