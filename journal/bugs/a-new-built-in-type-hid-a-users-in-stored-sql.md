# A new built-in type hid a user's in stored SQL

Found by the tester of backups and upgrades, a model.

## How it showed

After the upgrade from format 7, a view and an index that named the user's `cidr` meant the built-in one.

## Cause

The binder took a built-in type by its name before it looked at the stored reference.

## Fix

The reference comes first.

## Tests

`tests/bugs/backup/stored_sql_keeps_a_users_type_through_the_upgrade.py`.
