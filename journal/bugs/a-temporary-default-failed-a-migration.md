# A stranger's temporary default failed a migration

## How it showed

A role with no grant made a temporary table whose default named a table that was being changed. The change then failed its commit with 40001.

## Cause

Of a change and a mention of one name, the later commit fails, and anybody may mention a name.

## Fix

The SQL of a temporary object still requires its names to be unchanged, but leaves no mark for a change to meet. If what it names has gone, it fails when it is used.

## Tests

In `tests/bugs/limits`: `a_strangers_temporary_table_fails_no_migration.py` and `a_temporary_object_fails_alone_if_what_it_names_has_gone.py`.

## Attempts to break it

A second review changed or dropped what nine kinds of temporary object named, in six ways. Every migration committed, each object followed the change or failed alone, and the catalogs could still be read.
The test rightly accepts 42809 for a sequence that has gone: `nextval` gives that for any oid that is no sequence's, and PostgreSQL gives an internal error.
A temporary index [could still fail a migration](a-temporary-index-failed-a-migration.md).

## Cost

A temporary object can outlive a function, type or sequence that was dropped at the same time.
