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

## Cost

A routine that asks about the catalog starts again for each lasting change of schema that it meets, and fails with 40001 after 16. Otherwise each statement of a routine tests whether its snapshot has left the catalog behind.

## Tests

`tests/stories/routines/newer_catalogs.story`.

## What was found afterwards

Both were found by the tester of these fixes, a model, and have stories in the same file.

- **Variants that it missed (S2):** a table's row type, a name that now resolves otherwise, a branch that begins with `COMMIT`, and a trigger's types and sequences.
  Before each statement of such a routine, that statement and the routine's declared types are now bound once more on [a catalog that records its questions](../dependencies-from-the-binding.md). If the newer catalog would answer one otherwise, the client's statement starts again.
  That is exact, so it also serves a `COPY`'s trigger. To count every new column or namesake as a change was weighed: one new tenant's schema would have restarted every long routine.
  It costs a copy of the catalog for each statement and pair of versions, and for each `EXECUTE`, but only while a routine with locks is behind a change of some name or row type.
- **A needless 40001 (S5), which the first fix caused.** A deferred trigger that asked the catalog anything failed its `COMMIT` beside any lasting change of schema. The deferred work now starts again under the newer catalog, as a statement does.
