# A SECURITY DEFINER function could take its caller's role

## How it showed

Such a function ran `RESET ROLE`, and went on with the rights of the administrator who had called it.

## Cause

Nothing recorded that the session's role was only borrowed.

## Fix

`Context::act_as_owner_of` is the one way to borrow a role. It marks the identity, and `Context::set_identity` refuses a marked one with
42501, however deep the call.

## Tests

`code_that_runs_as_its_owner_cannot_become_anybody_else` in `crates/sql/session/tests/roles.rs`.
`tests/stories/privileges/owners_and_grants.story::a_security_definer_function_cannot_take_its_callers_role`.

## Attempts to break it

A second engineer, who did not write the fix, tried `SET` clauses for the role, `set_config`, errors and handlers within such a function,
the caller's temporary objects, and cursors and prepared statements across `SET ROLE`. All agreed with PostgreSQL or were refused.

## Cost

None.
