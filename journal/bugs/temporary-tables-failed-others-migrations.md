# Temporary tables failed other sessions' changes of schema

## How it showed

Four clients of one role each connected, made a temporary table and left. A third of the `CREATE`s failed with 40001, "privileges were revoked during the transaction". A role with no grant
could do the same to all but superusers, by opening a temporary table to the public and closing it again.

## Cause

A change of schema is authorized by the roles at its snapshot, so it fails if its role has since lost any right. That included rights on objects which it could never name.

## Fix

Rights on objects that were temporary, already dropped or in another database at the snapshot are left out of that comparison.

## Tests

`tests/bugs/limits/temporary_objects_of_others_fail_no_change_of_schema.py`.

## Attempts to break it

A second review revoked rights on a temporary sequence, function and view, discarded them, and changed default privileges and a password. None failed another role's migration.
A temporary table whose default names the migration's table [still did](a-temporary-default-failed-a-migration.md).

## Cost

None.
