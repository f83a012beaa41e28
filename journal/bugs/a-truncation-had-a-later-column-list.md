# A truncation had a later column list

Found by the tester of connectors, a model.

## How it showed

A transaction truncated a table and then changed its column list. The table was described with unpublished columns, and the subscriber stopped.

## Cause

The plugin was not given the former definitions of truncated tables.

## Fix

It is, and rows and truncations share `PgOutput::shape`.

## Test

`feed/a_truncate_is_described_by_the_column_list_of_its_moment.py`.
