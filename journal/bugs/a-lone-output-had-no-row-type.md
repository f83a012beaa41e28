# A lone output had no row type

## How it showed

A function whose only `OUT` or `TABLE` parameter has a row type failed with 42P13, unless it had no `RETURNS` and its query gave one whole row. A dump adds `RETURNS`, so it did not restore.

## Cause

A routine says in one way that it `RETURNS` a row type, and in another that its output has one. Only the first gave its result fields, and the two were never found equal.

## Fix

Both give the fields (`Routine::row_type`), and a `RETURNS` that repeats the output's type adds nothing. A query's only column is the result's only field if it has that field's type.

## Tests

`routines/calls_and_results::a_function_with_one_output_of_a_row_type_takes_a_whole_row` and `routines/calls_and_results::a_lone_output_of_a_row_type_is_the_functions_result` in `tests/stories`.

Some 1,300 functions in both languages were compared once with PostgreSQL 15. All that it runs give its answer.

## Attempts to break it

A second review compared some 2,000 calls of functions that return a table's, a view's or a composite row with PostgreSQL 15. None that both had run fails.
Such functions that 4f9b8974 had stored or dumped, and views over them, give the same rows.

## Cost

As in PostgreSQL, `RETURN QUERY` in such a function takes the row's columns.
