# pg_dumpall failed

Found by a tester of 0.4.0, a model, as a lead.

## How it showed

`pg_dumpall` failed even with `--roles-only --no-role-passwords`, so the roles that a dump names could not be dumped.

## Cause

There was no `pg_authid`, and no `pg_parameter_acl`.

## Fix

Both exist. The first has the verifiers of passwords, so it answers only while the current role is a superuser, also through a view.

## Test

`feed/a_dump_of_all_roles_and_databases_restores.py`.
