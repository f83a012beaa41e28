# A stranger's temporary index failed a migration

## How it showed

A role with no grant indexed a temporary table by an expression that called a function. Replacing that function then failed: with 23505 if her rows clashed under the new body,
and with 40001 if she made the index or wrote the table while the migration was open.

## Cause

A change of schema refilled every index whose meaning it altered, also those of other sessions. So it depended on their rows, and had to fail if it had missed an index.

## Fix

A change passes over other sessions' temporary indexes. A session keeps the catalog of its own last change, and compares its indexes under each later one with that (`ddl/stale.rs`).
An index that would now be computed differently is *stale* until it gets new storage, even if the old meaning comes back. It serves no query and gets no entries.
If it is unique, the writes that would touch it fail with 55000. `REINDEX` and `TRUNCATE` put it back to use.

## Tests

In `tests/bugs/limits`: `a_strangers_temporary_index_fails_no_migration.py`, `a_strangers_temporary_rows_fail_no_migration.py` and `a_stale_temporary_index_gives_no_wrong_answer.py`.

## Attempts to break it

A second review had eight sessions write, rebuild and roll back, in transactions and routines and under both kinds of READ COMMITTED, while the function was replaced some hundreds of times.
No answer was wrong, no duplicate got in, and no migration failed. None of 31 kinds of index went stale by a change that left its meaning alone, by a setting or by a timeout.
Indexes that were made while 13 kinds of change were open followed them or failed alone.

Two faults were found, and mended (`a_strangers_temporary_index_fails_no_cascade.py`). A cascade that rewrote her table still filled the stale index, and so failed with 23505.
And `ON CONFLICT` that named a stale index gave 42P10, as if there were none.
A third review checked that mend by reading only: storage that her session has not filled is never taken for sound, and a primary key is never left empty, since it has no expression.

Her write still failed such a cascade with 40001, which was [mended later](a-temporary-write-failed-a-cascade.md).

A fourth ran it, with six kinds of index and ten things that her session did next: other changes of schema, rebuilds and truncations that were rolled back, and a transaction that was open during the cascade.
No cascade failed, no read missed a row, no duplicate got in, and `REINDEX` mended each.

## Cost

A temporary index that another session's change used to refill now waits for a `REINDEX`. When in doubt it counts as stale: after a new label of an enum that it turns into text,
after another session's cascade has rewritten its table, or if it could not be bound for a while. A session with such an index keeps one more copy of the catalog, and binds the index again after each change of schema.
