# An update through a view took the table's default

## How it showed

`UPDATE view SET column = DEFAULT` stored the default of the table's column. PostgreSQL stores NULL, or the default of the column's domain.

## Cause

PostgreSQL settles such a `DEFAULT` at the view, and only an insert passes it on to the table. We passed on both.

## Fix

An update settles it at the view.

## Tests

`tests/stories/views/stored_and_writable_views.story::an_update_through_a_view_takes_the_views_default`.

## Attempts to break it

A second review compared nested views, renamed columns, domains, and generated and identity columns with PostgreSQL 15, and a `WITH` that updates the table beside the view. All agreed.

## Cost

Such an update now fails for a column that is generated or `NOT NULL`, as in PostgreSQL.
