# A domain was not checked in variables, or in rows read from text

## How it showed

A `%TYPE` or `%ROWTYPE` variable, and a table's row made from text or JSON, took values that the column's domain forbids. A table made from
a window function lost its domain, and one made from `USING` gained one.

## Cause

A value has only its base type, and a domain was tested only where the binder saw a value enter it.

## Fix

`Environment::check_domain` tests a value while a statement runs. Assignments in routines and the readers of rows call it. The window
functions that return one of their inputs keep its domain, and a column of `USING` has one only if both sides do.

## Tests

`tests/stories/domains/checks_and_casts.story::domains_are_checked_wherever_postgresql_checks_them`.

## Attempts to break it

A second engineer, who did not write the fix, tried arrays of rows, sets from JSON, fields of variables, loops, results of functions and
triggers. Only a variable without an initial value escaped a `NOT NULL`, and now does not. The cached test [ignored `EXECUTE`](a-domains-
function-was-open-to-all.md).

## Cost

None.
