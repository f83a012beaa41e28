# A write needed the right to a function that it did not call

## How it showed

A role without `EXECUTE` on the function behind a default could not insert a row that gave that column a value. Nor could it update a column that a generated column does not read.

## Cause

An insert bound every default, and every write asked for the functions of all the table's expressions.

## Fix

Only the defaults that are used are bound. A write asks for the functions of the generated columns and indexes that it changes, the triggers that it fires, and the checks.

## Tests

- tests/stories/privileges/owners_and_grants.story::a_write_needs_no_right_to_a_function_that_it_does_not_call
- tests/stories/stored_sql/stored_changes.story

## Attempts to break it

A second review tried `DEFAULT` in a list of rows and in an update, `MERGE`, and an index on a generated column. No function ran without the right to it.
Setting a generated column to `DEFAULT` computes it here, and so needs the right, which it does not in PostgreSQL.

## Cost

None.
