# A table could not be read once one of its expressions was broken

## How it showed

After a function behind a check was replaced, renamed or dropped, every statement on the table failed, even `DROP CONSTRAINT`. So it did when a function was replaced, or an extension dropped, beside the creation of an index on it.

## Cause

All of a table's expressions were bound at each use, and one failure failed them all. Changes looked only at objects whose own text named them, and did not alter the names that such text relied on.

## Fix

A change is refused if it breaks any stored SQL, [except by a name in a function's body](changes-were-refused-for-a-name-in-a-body.md). It conflicts with a new use of the function or the extension, also by way of another function's body. An expression that is broken all the same fails only when it is evaluated.

## Tests

`tests/stories/stored_sql/own_stored_sql.story`, `what_an_index_calls_does_not_change_beside_its_creation` in `crates/sql/session/tests/schema_changes.rs`, and in `tests/bugs/stored`:

- `stored_sql/called_functions::a_table_stays_readable_when_a_function_behind_its_check_changes`
- `indexes/expressions_and_rebuilds::replacing_a_function_conflicts_with_a_new_index_on_it`
- `stored_sql/called_functions::dropping_an_extension_conflicts_with_a_new_use_of_it`

It also mended `tests/bugs/limits/one_roles_broken_object_does_not_stop_others_changes_of_schema.py`.

## Attempts to break it

A second engineer, who did not write the fix, tried to rename and to drop a function that a check reaches through another. Both were refused, and the
table could be read and its check dropped. No races were tried.

## Cost

A function that a check reaches cannot be replaced by one that a check could not call. PostgreSQL allows that.
