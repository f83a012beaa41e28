# A routine's plain SET lost to its caller's SET LOCAL

Found by the tester of SQL, a model.

## How it showed

It did so if it gave the session's old value. The same find showed that a view's column `n::bigint` could be written, and that `DISCARD TEMP` passed a cursor on a temporary table.

## Cause

A plain `SET` was told only by a changed value. A cast that changes no value shows only in its type. Nothing looked at cursors.

## Fix

The settings list those that a `SET` clause has imposed, and a plain `SET` takes its name off. The view's column must have its table's type. `DISCARD TEMP` gets 55006.
`DROP` and `ALTER` of a cursor's table were not changed.

Cost: the last two now fail, as in PostgreSQL.

## Tests

`catalog/options_and_settings::rare_calls_settings_and_view_columns_go_as_in_postgresql`, and the story `tests/stories/routines/routines_within.story`.
