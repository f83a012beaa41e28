# statement_timestamp() moved within a query string

## Who found it

A tester, a model, from an open lead.

## How it showed

The second statement of a query string did not find the row that the first had stamped.

## Cause

Each statement read the clock.

## Fix

All have the time of the first. A transaction that is tried again gets a new one.

## Test

`tests/bugs/transactions/statement_timestamp_stands_still_within_one_query_string.py`.
