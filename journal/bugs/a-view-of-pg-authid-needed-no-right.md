# A view of `pg_authid` needed no right of its owner

Found by the tester who tried to break the fixes of access, a model.

## How it showed

An ordinary role redefined its own view to read `pg_authid`. A superuser's definer read that view, and gave the role a password's verifier.
`has_table_privilege` also said that any role may read the table.

## Cause

[The fix for `pg_dumpall`](pg-dumpall-failed.md) asked only who the current role was when rows were made. The binder took every system table for public.

## Fix

The binder asks for the right to a system table as to any other, so within a view it asks about the owner. Only a superuser has it on `pg_authid`.
The check of the current role stays, so a superuser's view still shows no verifier to anybody else.

## Test

`privileges/owners_and_grants::an_ordinary_roles_view_shows_no_verifier`, and `a_view_of_verifiers_needs_its_owners_right` in the session's tests of roles.
