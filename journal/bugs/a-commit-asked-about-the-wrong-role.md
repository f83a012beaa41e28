# A migration's commit asked about the wrong role

Found by the tester of the fixes before, a model.

## How it showed

After `SET ROLE`, a demoted superuser still committed `CREATE USER … SUPERUSER`. And a migration that had taken on its own new role got 40001 for a stranger's `REVOKE`, which was our regression.

## Cause

[The check at the commit](a-change-of-schema-outlived-its-right.md) went by the session's present role.

## Fix

The transaction remembers each role that has changed the schema, and asks about those.

## Cost

None.

## Test

`privileges/revokes_in_open_transactions::a_change_of_schema_does_not_outlive_its_right_under_another_role` and `privileges/roles::a_migration_as_its_own_new_role_commits_beside_a_strangers_revoke`.
