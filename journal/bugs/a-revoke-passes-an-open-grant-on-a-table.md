# A `REVOKE` passes an open `GRANT` on a table

Found by reading, by the fixer of [the same for memberships](an-admins-revoke-passes-an-open-grant.md), a model.

## How it showed

The `REVOKE` returned at once, and the right was there once both had committed. We suspected only statements on several tables, but one table was enough.
PostgreSQL 18 waits, and then fails the `REVOKE` with XX000. A `GRANT` passed an open `REVOKE` likewise.

## Cause

Only the rights that differed were locked. Nor did these statements note their objects for the wait of a change that finds nothing to do.

## Fix

`await_rival_grants` waits for the rights of every object that the statement names. It then goes on from what the rival did, or fails with 40001. A statement that changes nothing gives the locks back.

| option | verdict, by reasoning |
|---|---|
| Always keep the locks | Two migrations that repeat old grants in another order would begin to deadlock |
| Wait briefly for just the unchanged objects | A rerun would do so while it holds the changed ones, so two single statements could deadlock |

## Cost

A lock and a look at the newest schema for a `GRANT` or `REVOKE` that changes nothing, or that names several objects. One that changes some of its objects now holds the rights of all until its transaction ends.
In a block whose snapshot cannot move, one that changes nothing now gets 40001 if anybody's rights on its object have changed since. 0.4.0 let it pass.

## Test

`access/a_revoke_meets_an_open_grant_on_any_of_its_objects.py`.
