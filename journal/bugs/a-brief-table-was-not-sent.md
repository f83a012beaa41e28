# A table that lived for one transaction was not sent

## How it showed

The rows of a published table that one transaction created, filled and dropped did not come.

## Cause

The decoder took a table that no catalog names for one of another database.

## Fix

A table's definition in a trail names its database.

## Tests

`a_table_that_lives_for_one_transaction_is_sent` in tests/bugs/feed, and `a_table_that_lives_for_one_transaction_is_sent_to_the_slots_of_its_own_database` in the session's `replication`.

## Attempts to break it

A second review compared brief tables with PostgreSQL's stream: in a published schema, truncated, made by `CREATE TABLE AS`, and temporary. None differed.

## Cost

As beside PostgreSQL, a subscriber to all tables stops if it lacks such a table. A temporary table is never sent.
