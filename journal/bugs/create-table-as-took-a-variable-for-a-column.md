# `CREATE TABLE AS` took a variable for a column

Found by the tester of SQL, a model.

## How it showed

In a routine, `WHERE o.fan = fan` was true for every row, and so everybody's orders were deleted.

## Cause

The query was bound without the routine's variables. One was only inferred from a missing column.

## Fix

It is bound with them, as is that of a materialized view. An ambiguous name gets 42702, and any use of a variable the documented 0A000. A column or table that is really missing now gets its own error.

Cost: none.

## Tests

`routines/loops_and_handlers::create_table_as_takes_no_variable_for_a_column`, and the story `tests/stories/routines/routines_within.story`.
