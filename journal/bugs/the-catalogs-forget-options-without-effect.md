# The catalogs forget options that have no effect

**This bug is open.**

## How it showed

In [PostgreSQL's regression scripts](../the-rest-of-the-regression-scripts.md#the-catalogs). `UNLOGGED`, storage parameters such as `fillfactor`, a check's `NO INHERIT` and `CLUSTER ON` are accepted,
but `pg_class`, `pg_constraint` and `pg_index` do not show them. So a dump lacks them.

## Cause

They change nothing here, and are not stored.

## Fix

None has been made. The stored definitions of tables, checks and indexes would have to keep them.

## Tests

`tests/bugs/queries/the_catalogs_remember_options_that_have_no_effect.py`, which is expected to fail.
