# A cursor read a replaced table as empty

## How it showed

An open cursor found no rows in a table that another session had truncated and loaded again.

## Cause

A later statement moved the snapshot past the change, since the cursor had not yet opened that table.

## Fix

A query that is paused declares all of its tables.

## Tests

In `crates/sql/session/tests/outcomes.rs`: `the_snapshot_does_not_pass_a_change_of_a_table_that_a_cursor_has_yet_to_read`.
In `tests/bugs/outcomes`: `an_open_cursor_does_not_read_a_replaced_table_as_empty`.

## Attempts to break it

A second engineer, who did not write the fix, read the table through a view and through a stable function, at each isolation level, with locks taken in between. Each gave the right count or 40001.

## Cost

None.
