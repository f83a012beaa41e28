# A handler locked its table again for ever

## Who found it

The tester of limits, a model.

## How it showed

A DO block that caught an error and then altered the same table never ended.

## Cause

A table's new lock has the statement run again, and in each run the handler's rollback gave the lock back.

## Fix

From its fourth run on, such a rollback keeps the grants of tables and names from earlier runs, until the statement ends.

## Test

`tests/bugs/isolation/a_block_that_locks_a_table_again_after_a_caught_error_ends.py`.
