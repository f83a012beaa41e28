# A dump put a table before its text search configuration

Found by the tester of routines, sequences and text search, a model.

## How it showed

If a function returned a table with a generated `tsvector`, the restore failed to create that table, and lacked its rows.

## Cause

`pg_depend` had no row on a configuration, so pg_dump went by its usual order.

## Fix

Whatever stored SQL names one now depends on it. A user's collation cannot be named there at all.

## Cost

None.

## Test

`stored/a_dump_orders_a_search_configuration_before_its_users.py`.
