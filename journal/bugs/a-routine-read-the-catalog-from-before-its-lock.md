# A routine read the catalog from before its lock

Found by the tester of transactions and connectors, a model.

## How it showed

Under PostgreSQL's READ COMMITTED, a `DO` block waited for a migration's row, asked the catalog whether the migration had happened, was told that it had not, and stored a price in the old unit.
It also missed the holder's new table, label and renamed sequence. The story of a trigger then showed the same at the default level, where a plain write runs again under its old catalog.

## Cause

A routine's statements share the catalog of the client's statement. That was run again only for a change of a table, view or routine that a statement uses.

## Fix

`context/newer_catalog.rs` looks after each statement of a volatile routine whose transaction has locks and whose snapshot has passed a change of schema. It compares the two catalogs, once for each pair. The client's statement runs again:

- if a lasting object of the database differs, and the statement has asked about the catalog or has failed over a name, before any handler sees that;
- if a type has changed, or a sequence's name has gone to another. A trigger of a plain write leaves this out, or any `ALTER TYPE` would fail a long `COPY`.

| option | verdict |
|---|---|
| Run again after any change of schema | Not built. Other sessions' temporary tables would fail every long routine |
| Let the routine go on under the newer catalog | Not built. Its callers' plans, paused loops and variables rest on the older one |
| Run again if the change could matter | Chosen |

A routine still does not notice a new function or table that hides one which it can find already.

## Cost

A routine that asks about the catalog starts again for each lasting change of schema that it meets, and fails with 40001 after 16. Otherwise each statement of a routine tests whether its snapshot has left the catalog behind.

## Tests

`tests/stories/routines/newer_catalogs.story`.

## Still open

Both were found by the tester of these fixes, a model. Their marked tests are in `tests/bugs/schema`.

- **A needless 40001 (S5), which this fix caused.** A deferred trigger that asks the catalog anything fails its `COMMIT` beside any lasting change of schema, since nothing can run it again.
  To let it pass when objects have only been added was weighed and not built: `to_regclass` would then miss the holder's new table, and an error would become a wrong answer. It needs a record of what was asked, or a way to run deferred triggers again.
  The test is `a_deferred_trigger_that_asks_the_catalog_outlasts_an_unrelated_table.py`.
- **Variants that it misses (S2).** They are a table's row type, a name that now resolves otherwise, a branch that begins with `COMMIT`, and a deferred trigger's types and sequences. No fix has been tried.
  The test is `a_routine_that_waited_sees_its_holders_row_types_and_names.py`.
