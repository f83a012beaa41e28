# An admin's `REVOKE` passes an open `GRANT`

Found by the tester of the fixes before, a model.

## How it showed

It returns at once, and the membership is there once the other has committed.

## Cause

[Only a superuser locks a role's row](two-more-revokes-missed-a-grant.md).

## Fix

None has been tried yet.

## Cost

None so far.

## Test

`access/an_admins_revoke_meets_an_open_membership.py`, which is marked.
