# A pattern that ignores case folded its letters

Found by the tester of SQL, a model, as a lead. A developer, also a model, reproduced it.

## How it showed

`'ISPARTA' ~* 'ısparta'` was false, and a check of `~* '^[a-z]+$'` let in `ſ`. PostgreSQL does the reverse.

## Cause

The translator used the library's case folding. PostgreSQL matches just a letter's upper and lower case.

## Fix

It now does the same, in JSON paths too. What was stored before version 9 keeps the folding, since rows rest on it, and `upgrade` rebuilds the indexes that may have such a pattern.

## Cost

The first range beyond ASCII lists the letters that have a case, once in each process. Not measured.

## Test

`expressions/values_and_casts::a_caseless_pattern_matches_the_two_cases_of_each_letter`, and a mutant.
