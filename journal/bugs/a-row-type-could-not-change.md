# A table could not change while stored SQL used its row type

## How it showed

Adding or renaming a column was refused with 0A000 if a view had a literal of the table's row type, cast a row to it, or named one of its fields.
If two columns swapped their names, such a view read the other. One with `ROW((record).*)` gained each new column.

## Cause

Stored SQL knew those fields by name, so the change would have broken it.

## Fix

It notes the place of each field that it names, and the places that the type had for a literal, a `ROW(…)` or a call in `FROM`. As in PostgreSQL, a later field is NULL in a row, and in a literal is what the table's old rows show.
A field of a whole row, as in `(t).name`, is stored as the column, and a `*` in a row is spread out. A view depends on the columns whose fields it names.

## Tests

- tests/stories/views/stored_and_writable_views.story::a_table_can_change_while_a_view_uses_its_row_type
- tests/stories/views/stored_and_writable_views.story::a_view_follows_a_renamed_field_however_it_is_written
- tests/stories/stored_sql/stored_changes.story

## Attempts to break it

A second review made 34 views, defaults and indexes with fields, rows and arrays of a row type, then swapped, added and dropped columns, and restored their dumps.
[A field of an aliased row](a-field-of-a-row-was-not-its-column.md) meant the wrong column. Fields that are written `name(row)`, or are within a `ROW(…)`, could not be renamed, and now can.
[A call in `FROM`](a-view-hid-its-use-of-a-calls-column.md) was mended later. So was [a cast of a subquery's row](a-subquerys-row-did-not-follow-its-type.md).

## Cost

Stored SQL has four new kinds of reference.
