# A `GRANT` of a membership passes an open `REVOKE`

Found by the tester of the fixes of rights, a model.

## How it showed

It returned at once, and the member ended without the role. PostgreSQL 18 waits, and grants.

## Cause

[Only a `REVOKE`](an-admins-revoke-passes-an-open-grant.md) waited when it found nothing to do.

## Fix

Such a `GRANT` now waits for the membership's key too, and a superuser's `REVOKE` holds it.

Between ordinary admins the bug stays, and no fix has been built. If their `REVOKE` took that key, an admin could hold up her own removal. The outcome fits the order `GRANT`, `REVOKE`, and leaves the role with less.

## Cost

A lock and a look at the newest catalog for a `GRANT` of a membership that exists. In a block whose snapshot cannot move, it gets 40001 if a role that it names has changed since.

## Test

`privileges/roles::a_grant_of_a_membership_meets_an_open_revoke`, and `access/an_admins_grant_of_a_membership_meets_an_open_revoke.py`, which is marked.
