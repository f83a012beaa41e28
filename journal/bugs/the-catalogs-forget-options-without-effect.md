# The catalogs forgot options that have no effect

## How it showed

In [PostgreSQL's regression scripts](../the-rest-of-the-regression-scripts.md#the-catalogs). `UNLOGGED`, storage parameters such as `fillfactor`, a check's `NO INHERIT` and `CLUSTER ON` were accepted,
but `pg_class`, `pg_constraint` and `pg_index` did not show them. So a dump lacked them.

## Cause

They change nothing here, and were not stored.

## Fix

Tables, indexes and checks have `Options`. A table that has any stores them in a third cell of its row in the catalog, so older rows are read as before.
As in PostgreSQL, which could not restore such a dump, a permanent table cannot refer to an unlogged one.

A sequence shows as unlogged if its table is. Parameters that begin with `toast.` belong to a relation that we do not have.

## Tests

`the_catalogs_remember_options_that_have_no_effect.py` and `a_dump_keeps_the_options_that_have_no_effect.py` in `tests/bugs/queries`, and `crates/sql/session/tests/scripts/options.sql`.

## Attempts to break it

None yet.

## Cost

A stored form has grown. To alter one of these options is now a change of the table, as a comment on it is. Options that were given before this fix stay forgotten.
