# The first copy applied a void filter

Found by the testers of connectors and of public reports, both models.

## How it showed

A publication had a table with a filter, and that table's schema. The stream sent all rows, and the first copy only the filtered ones.

## Cause

The catalogs and the stream each had a rule of their own.

## Fix

Both ask `Publication::excerpt_of`. `pg_publication_rel` still shows the filter, so a dump keeps it.

## Test

`feed/the_first_copy_has_all_rows_of_a_published_schema.py`.
