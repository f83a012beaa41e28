# An import let everybody run functions as the superuser

## How it showed

After an import, any role could call a `SECURITY DEFINER` function that the source had closed, and it ran as the target's superuser.

## Cause

Owners and privileges are left out. That closes a table, but opens a function.

## Fix

Such a function, and any that `PUBLIC` may not call, is closed by the statement that creates it. A `SECURITY DEFINER` function keeps its owner unless that is a superuser, since a trigger calls it without any grant. It is refused if the target lacks that role.

## Tests

In `tests/bugs/import`: `an_import_gives_nobody_the_superusers_rights.py`, `an_import_opens_no_function_that_was_closed.py`, `an_import_opens_no_security_definer_function.py`, `an_imported_function_runs_as_its_owner.py`.

## Attempts to break it

A second engineer, who did not write the fix, tried a stranger's functions in checks, indexes, domains and generated columns. None can run a
query, but [a check could change settings](a-check-hijacked-the-importer.md), and [a cascade ran a trigger](a-cascade-gave-an-imported-
trigger-more-rights.md) as the superuser. Both are fixed.

## Cost

The owners of such functions must be created before the import, and `EXECUTE` granted after it.
