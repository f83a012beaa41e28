# Missing forms of functions were unknown

Found by a tester, a model.

## How it showed

`isfinite(interval)` and the like got 42883, and `interval '1 microsecon'` and `'P1e1D'` got 22007, where an answer or 0A000 is due.

## Cause

Only whole names were listed as missing. PostgreSQL reads only ten letters of a unit, and reads ISO amounts as floats.

## Fix

Each function and operator in PostgreSQL 15's catalog was called with its own types. Sixteen got 42883, and are now listed and refused. Units are cut to ten letters, and an exponent is refused.

`avg` of huge floats and a very long pattern keep their right answers, so `queries/rare_calls_and_spellings_end_as_in_postgresql_or_are_refused.py` stays marked.

## Test

The script `tests/stories/differences/own_missing_forms.story`.
