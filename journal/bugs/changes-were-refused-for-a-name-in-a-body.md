# Changes were refused for a name in a function's body

## How it showed

A function, a type, a label or a schema could not be dropped or renamed if the body of a function in a check or an index named it, even to be made again at once. That had worked in 0.3.

## Cause

The [fix for unreadable tables](a-table-that-could-not-be-read.md) wanted every stored expression whole after each statement.

## Fix

A body may name something that is missing. As in PostgreSQL, the writes that would compute it fail until the name is back. An index is then filled again. While one is broken, each change
of schema relies on the names in its bodies, so two changes cannot mend it between them with neither filling it.

## Tests

- tests/stories/stored_sql/called_functions.story::a_function_behind_a_check_can_be_dropped_and_made_again
- tests/stories/stored_sql/stored_changes.story, and own_stored_sql.sql beside it
- `two_changes_do_not_mend_an_index_between_them`, in crates/sql/session/tests/schema_changes.rs

## Attempts to break it

A second review altered and truncated a table whose index was broken, and then mended it with another function. The index agreed with its table.
Two expectations of own_stored_sql.sql changed with the fix. They are as strict: the refusal is still tested, by a change that still needs it, and the
rename and the drop must now make writes fail with 42883, as in PostgreSQL.

## Cost

A dump that is taken while the name is missing does not restore. Nor do its rows in PostgreSQL.
