# A restored table was opened by default privileges

## How it showed

A role that was shut out of a table could read the copy that `restore --table` made.

## Cause

The copy was made by a plain `CREATE TABLE`, under the founder's default privileges and the database's default role.

## Fix

That session takes no default privileges, and no default role.

## Tests

`tests/bugs/access/a_restored_table_has_no_grants.py`.

## Attempts to break it

A second engineer, who did not write the fix, tried default privileges for `PUBLIC`, on a table with a serial column. The copy stayed
closed.

## Cost

None.
