# An index printed values in another style than its reader

Found by the tester of schema changes, a model.

## How it showed

With `intervalstyle = iso_8601`, a search through an index on a function that prints an interval found nothing. So it was with `bytea_output`, and with a `regclass`, which an entry has as a number.

## Cause

Entries are computed in the default styles, and only the time zone and the order of dates decided who may use them. That test was also skipped for an index that only a partition has.

## Fix

An index knows what it prints, and serves only sessions that print alike. Every plan makes the test. Those sessions scan the table.
To add the styles to the calendar would have been shorter, but Rails always sets `iso_8601`, and would have lost every index on a date.

## Test

`indexes/what_an_index_follows::an_index_that_prints_values_serves_only_sessions_that_print_alike`.
