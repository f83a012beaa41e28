# The catalogs forgot options that have no effect

## How it showed

In [PostgreSQL's regression scripts](../the-rest-of-the-regression-scripts.md#the-catalogs). `UNLOGGED`, storage parameters such as `fillfactor`, a check's `NO INHERIT` and `CLUSTER ON` were accepted,
but `pg_class`, `pg_constraint` and `pg_index` did not show them. So a dump lacked them.

## Cause

They change nothing here, and were not stored.

## Fix

Tables, indexes and checks have `Options`. A table that has any stores them in a third cell of its row in the catalog, so older rows are read as before.
As in PostgreSQL, which could not restore such a dump, a permanent table cannot refer to an unlogged one.

An identity's sequence shows as unlogged if its table is. Any other has a third cell of its own. Parameters that begin with `toast.` belong to a relation that we do not have.

## Tests

`catalog/options_and_settings::the_catalogs_remember_options_that_have_no_effect` and `a_dump_keeps_the_options_that_have_no_effect.py` in `tests/bugs/queries` and `tests/stories`, and `tests/stories/schema/options.story`.

## Attempts to break it

A second review tried rewrites, `REINDEX`, `TRUNCATE`, `LIKE` and changes beside writers, and found three faults. Any parameter was kept with any value, however long, and an unlogged table could be published,
so PostgreSQL could not restore the dump. Both fail now as they do there. And a sequence that no table owns forgot `UNLOGGED`. See `catalog/options_and_settings::options_are_those_that_postgresql_can_restore`.

Another review tried 55 parameters and spellings against PostgreSQL, unlogged tables under broad publications, a directory and a backup of eaac8eb4, and dumps of unlogged sequences into both systems.
The new check rejected integers in base 8 or 16, and a key's `vacuum_cleanup_index_scale_factor`. Both are accepted again: see `catalog/options_and_settings::every_spelling_of_a_storage_parameter_is_accepted`.
Three small differences [were mended later](unlogged-tables-were-published.md).

A further reader tried 38 spellings of numbers. Some were kept that PostgreSQL could not restore, such as `'080'` and `'0x+50'`, and `'-0x1'` was rejected. An integer is now read by PostgreSQL's rule
(`prepared_statements/parameters::an_integer_parameter_is_read_as_postgresql_reads_it`). So is [a real](a-real-parameter-was-not-read-as-c-reads-it.md).

## Cost

A stored form has grown. To alter one of these options is now a change of the table, as a comment on it is. Options that were given before this fix stay forgotten.
