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

None yet.

## Cost

A temporary index that another session's change used to refill now waits for a `REINDEX`. When in doubt it counts as stale: after a new label of an enum that it turns into text,
or if it could not be bound for a while. A session with such an index keeps one more copy of the catalog, and binds the index again after each change of schema.
