# Some literals reached the statistics of statements

## How it showed

A password showed in `pg_stat_statements` after a comment that began with `/*/`, and a string after a comment that ended in a carriage
return.

## Cause

`without_literals` read comments, numbers and parameters otherwise than the parser does.

## Fix

It reads them as the parser does, and cuts the text short at a nested comment.

## Tests

`no_literal_survives` in `crates/sql/gateway/src/metrics.rs`. `tests/bugs/access/no_literal_reaches_the_statistics_of_statements.py`.

## Attempts to break it

A second engineer, who did not write the fix, tried twenty more texts, with dollar quotes, escapes, continued strings, nested comments, odd
spaces and exponents. No literal was shown.

## Cost

None.
