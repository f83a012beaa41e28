# A stranger's role failed a migration

## How it showed

With PostgreSQL's READ COMMITTED, a migration had lost its checkers, and committed straight after a `ROLLBACK TO`. It got 40001 if a role had been created or dropped since that savepoint.

## Cause

A migration that changes a role or a database cannot commit without its checkers' past. Whether it had was told by comparing its own catalog with the committed one.
The savepoint had brought back an older catalog, so the stranger's role looked like the migration's work.

## Fix

The write set is asked, since it has only the transaction's own changes.

## Tests

`tests/bugs/schema/a_migration_that_ends_at_a_savepoint_outlasts_its_checkers_beside_a_new_role.py`

## Attempts to break it

A second review read it for a change of a role or a database that the write set would not show, and found none. Rights have rows of their own, which are compared as before.

## Cost

A migration that changes a role and changes it back now counts as having changed it.
