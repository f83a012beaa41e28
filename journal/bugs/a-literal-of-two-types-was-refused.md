# A literal that is read as two types was refused

## How it showed

A view with `'2020-01-01' IN (day, label)` was refused with 0A000, and one from a backup of 0.3 could not be read.

## Cause

Stored SQL kept the literal as a date, and every later binding gave it that type.

## Fix

Such a list is stored as one comparison for each item, and a `BETWEEN` as one for each bound, so each copy of the literal has one type. Elsewhere a date or a time that means the same in every session stays text.

## Tests

- tests/stories/views/stored_and_writable_views.story::a_view_may_read_one_literal_as_a_date_and_as_text
- tests/stories/views/stored_and_writable_views.story::a_view_may_read_an_ambiguous_date_as_text_too
- tests/stories/views/stored_and_writable_views.story::a_view_may_read_a_literal_in_a_row_as_two_types
- tests/stories/views/stored_and_writable_views.story::a_view_may_read_a_literal_in_a_row_as_two_types_between_two_rows
- tests/bugs/stored/a_row_between_two_rows_survives_a_dump.py
- tests/stories/stored_sql/stored_changes.story

## Attempts to break it

A second review tried nested and negated lists, escapes and a renamed label, which held. `BETWEEN`, and a row's `IN` list, were still refused, and are now spread out too.
Another review compared 101 such views with PostgreSQL, after a rename and under another `DateStyle`: negated and symmetric forms, bounds with `CASE` or subqueries, nesting, comments and nulls.
None gave a wrong answer, though we accept one list with a subquery that PostgreSQL refuses. A `BETWEEN` of rows was still refused, and is now spread out too.
A third compared 272 views with PostgreSQL, after a rename and under another `DateStyle`: negated and symmetric forms, subqueries, volatile calls and nesting. All agreed, and those that 60753cf3 had stored answered as before.

## Cost

None.
