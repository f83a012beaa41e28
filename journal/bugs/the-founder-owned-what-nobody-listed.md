# Any role could make itself a superuser

## How it showed

A role that had been dropped, or that went back to a snapshot from before it existed, created a `SECURITY DEFINER` function in its temporary
schema. The function ran as the first superuser.

## Cause

Ownership was a list kept with each role, and whatever no role listed was the founder's. Giving an object to a role that was not in the
catalog silently did nothing. Such a role also had all of PUBLIC's rights.

## Fix

The founder lists what it owns like any other role, and what nobody lists is nobody's. `Editor::give` fails for a role that is not there,
and every change of schema asserts that its new objects have owners. A role that is not in the catalog is a member of nothing.

`Context::require_standing` runs before every statement. It fails a session whose role has been dropped, or that has lost the right by which
it took on another with `SET ROLE` or `SET SESSION AUTHORIZATION`.

Creating an extension takes `CREATE` on the database, and is refused in a temporary schema. A publication changes hands under PostgreSQL's
conditions.

## Tests

`a_session_lasts_no_longer_than_its_right_to_be_who_it_is`, `a_snapshot_from_before_a_role_does_not_make_it_a_superuser` and
`the_founder_owns_only_what_it_has_made_or_been_given` in `crates/sql/session/tests/roles.rs`.
`an_ordinary_role_cannot_make_itself_a_superuser.py` and `privileges/roles::a_dropped_roles_session_gains_no_rights` in `tests/bugs/access` and `tests/stories`.

## Attempts to break it

A second engineer, who did not write the fix, tried `scripts/compare-rights`, which runs some 280 statements as seven kinds of role,
directly and within routines and triggers, here and on PostgreSQL. No role gained another's rights. A backup of 0.3 kept its owners while
its objects were altered, dropped, given away and copied by `TEMPLATE`, and across a restart.

## Cost

The catalog has a row of rights for each of the founder's objects too. An object from a backup of 0.3 that has no owner is the founder's,
and gets its row when it is next changed. A statement of any role but the founder looks up its role once more. PostgreSQL lets a session
keep a role that it has lost the right to, and we do not.
