# A slow block ran twice

## Who found it

The tester of clients, a model.

## How it showed

A `DO` block that drew 300 numbers, slept and changed the schema skipped those numbers, with no rival.

## Cause

A first statement was started again if its snapshot had aged. That was meant for one that had queued for a name.

## Fix

Only the time in queues counts.

## Test

`tests/bugs/transactions/a_lone_block_that_changes_the_schema_skips_no_number.py`.
