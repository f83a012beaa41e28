# A dump lost a table whose check calls a function

## How it showed

If the body of a check's function named another function or a type without its schema, the dump's `CREATE TABLE` failed. So did a view of `ROWS FROM (f())` after `f` was renamed.

## Cause

To name a check, `CREATE TABLE` bound it once ahead of time, along the dump's empty search path alone. A lone call in `ROWS FROM` got no alias.

## Fix

That first binding goes as the later one does, and the call gets its alias.

## Tests

`tests/stories/stored_sql/own_stored_sql.story`.

## Attempts to break it

A second engineer, who did not write the fix, put such a function in checks of columns and tables, a `NOT VALID` check, a default, a generated column, indexes and a view. The dump restored.

## Cost

None.
