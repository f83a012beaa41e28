# Checks and triggers read columns that were not recorded

## How it showed

SERIALIZABLE committed a write skew, after an update had been refused by a `CHECK` and rolled back to a savepoint.

## Cause

An update records only the columns of its own expressions, and trusts its write to cover the rest. No write is left if it fails, is
rolled back, or is skipped by a trigger.

## Fix

If the table has triggers or the transaction has made a savepoint, each row that is to be replaced or deleted counts as read in full. That
includes `MERGE` and cascades.

## Tests

In `crates/sql/session/tests/outcomes.rs`: `serializable_counts_the_columns_that_checks_and_triggers_read`.
In `tests/bugs/outcomes`: `serializable_counts_the_columns_that_checks_and_triggers_read`.

## Attempts to break it

A second engineer, who did not write the fix, tried the skew through an upsert, a counter's update, an index's expression and a unique index. Each commit failed as it should.

## Cost

Such a transaction remembers one more read for each row that it changes.
