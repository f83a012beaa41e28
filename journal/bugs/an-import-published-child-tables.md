# An import published tables that it did not carry

## How it showed

The application's updates failed in the source with 55000, when they reached a table that inherits from a carried one.

## Cause

In `FOR TABLE ONLY a, b`, `ONLY` applies to the first alone.

## Fix

Each table has its own.

## Tests

In `tests/bugs/import`: `an_import_publishes_only_the_tables_that_it_carries.py`.

## Attempts to break it

A second engineer, who did not write the fix, tried two carried parents, each with a skipped child without a key, and an update through the second. It held.

## Cost

None.
