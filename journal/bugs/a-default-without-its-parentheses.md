# A dump lost a table whose default needs parentheses

## How it showed

pg_dump wrote `DEFAULT now() AT TIME ZONE 'utc'`, which is a syntax error, so the restore lacked the table and its rows.

## Cause

An expression is kept without its outer parentheses, and was shown so.

## Fix

A default is shown in parentheses unless it is closed in itself, as a constant, a call or a cast is.

## Tests

`tests/stories/stored_sql/stored_sql.story`, and in `tests/bugs/stored`:

- `a_dump_restores_a_table_whose_default_needs_parentheses.py`
- `pg_dump_restores_a_table_whose_default_needs_parentheses.py`

## Attempts to break it

A second engineer, who did not write the fix, tried 18 defaults, with `IN`, `NOT`, `AND`, `BETWEEN`, `LIKE`, `COLLATE`, `ANY` and subscripts. What
`pg_get_expr` gave for each could be used in a new table.

## Cost

None.
