# RETURN NEXT gave a NULL for a row

## How it showed

A function that returns a set of rows, called in a select list, gave NULL for `RETURN NEXT` of a NULL. PostgreSQL gives a row of NULLs.

## Cause

The value was passed on as it was. PostgreSQL keeps such a set as a table.

## Fix

`RETURN NEXT` makes a row of NULLs.

## Tests

`tests/stories/routines/loops_and_handlers.story::return_next_makes_a_row_of_a_null`.

## Attempts to break it

A second review compared sets of rows, of records and of integers with PostgreSQL, in a select list and in `FROM`, and found no new difference.

## Cost

None.
