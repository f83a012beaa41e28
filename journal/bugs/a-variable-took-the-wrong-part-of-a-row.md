# A variable took the wrong part of a row

## How it showed

`FOREACH` over an array of rows put each whole row into the first field of its variable. A text field read `(a,1)` for `a`, and a field of another type failed with 22P02. The documents listed such a loop as refused.

Conversely, `SELECT … INTO` and `FOR` gave only the first column to a variable that was declared like a composite column, with `%TYPE`.

## Cause

An element was assigned as if it were a query's row with one column. A query's row was spread only over variables that name a row type themselves, or `record`.

## Fix

An element is assigned as `:=` does it. A query's row is spread over any lone variable of a composite type (`assign_row`).

## Tests

`routines/loops_and_handlers::foreach_gives_its_variable_each_row_whole` and `routines/loops_and_handlers::a_variable_declared_like_a_composite_column_takes_a_row` in `tests/stories`.

14 kinds of assignment to 9 kinds of variable were compared once with PostgreSQL 15.

## Attempts to break it

A second review compared some 1,800 pairs of a variable and an assignment with PostgreSQL 15 and 4f9b8974: `INTO` after `SELECT`, `EXECUTE` and `RETURNING`, `FOR` and `FOREACH`, with outputs, domains, nested rows, NULLs and lists of targets.
None that both had run fails, and none that runs in PostgreSQL has another value. Cursors, `SLICE` and `FOREACH` with several variables are still refused.
Some older differences are open, above all that such a `%TYPE` variable's fields cannot be named: `odd_rows_in_routines_are_taken_as_in_postgresql.py`.

## Cost

As in PostgreSQL, `SELECT column INTO variable` now puts a composite column into the first field of a variable that is declared like it. `SELECT (column).*` gives the row.
