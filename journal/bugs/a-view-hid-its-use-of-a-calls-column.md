# A view hid its use of a call's column

## How it showed

If a view took a column from `jsonb_populate_record(NULL::t, …)` in `FROM`, dropping that column of `t` was refused with 0A000, even with `CASCADE`.

## Cause

The view noted the names of the call's columns, but not which of them it used. So nothing depended on the column, and the change only found that it would break the view.

## Fix

Each column of such a call that the view names is noted as a field of the row type, on which the view then depends.

## Tests

`tests/stories/views/stored_and_writable_views.story::a_cascade_reaches_a_view_through_a_call_in_from`, whose case has moved unchanged from `stored_sql/changed_columns_and_types::a_table_can_change_under_any_use_of_its_row_type`,
and the end of `tests/stories/stored_sql/stored_changes.story`.

## Attempts to break it

A second review renamed and dropped columns under six views of calls, beside PostgreSQL, and found the moved case as strict as before. A view from a backup of 18dfe327 has no such note, and is refused as it was.

## Cost

None.
