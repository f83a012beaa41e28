# An expression of some hundred terms was a syntax error

## How it showed

A sum of 400 to 1,000 terms failed with 42601, although shorter and longer ones worked.

## Cause

A short text is parsed on the session's fiber, where the parser's own guard of its stack gives up early. Every error of the parser was called one of syntax.

## Fix

That error is now 54001, and a short text that meets it is parsed again as a long one is, on a thread of its own.

## Tests

`tests/bugs/limits/an_expression_of_some_hundred_terms_is_no_syntax_error.py`.

## Attempts to break it

A second engineer, who did not write the fix, tried sums and parentheses of 200 to 2,000 levels, and such sums in routines, views and
defaults. All agreed with PostgreSQL, except that a default of 2,000 terms [failed with 54001](operands-were-counted-as-levels.md).

## Cost

None.
