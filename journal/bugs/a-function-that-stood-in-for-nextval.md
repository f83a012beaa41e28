# A user's function stood in for `nextval` or an advisory lock

## How it showed

With a function `nextval(regclass)` or `pg_try_advisory_lock(bigint)` in `public`, a call without a schema meant that function. PostgreSQL looks in `pg_catalog` first.

## Cause

The functions that need a transaction are not in the table of built-in functions, so they did not take part in the choice among overloads.

## Fix

They take part now, and hide a user's function that has the same parameters.

## Tests

`tests/stories/stored_sql/stored_sql.story`.

## Attempts to break it

A second engineer, who did not write the fix, tried `setval`, `currval`, `lastval`, three advisory functions, `nextval(text)`, and serial columns with
`pg_catalog` last in the path. All behaved as on PostgreSQL 15.

## Cost

None.
