# A replaced function read another's table

Found by the tester of rights, a model.

## How it showed

The owner of a function that another role's index called gave it a body that failed with each value in turn.

## Cause

The index was computed again at once, and the error went to whoever had replaced the function.

## Fix

The change is refused with 42501, unless its author owns the table or may read all of it. Hiding the error's text would not do: whether the body fails still tells one bit for each try.

## Tests

`tests/bugs/access/replacing_a_function_shows_no_row_of_anothers_table.py`, `tests/bugs/access/a_failing_change_tells_nothing_of_anothers_rows.py`.

## Cost

PostgreSQL allows the change, and leaves the index wrong. Here another role's index can keep an owner from replacing her function.
