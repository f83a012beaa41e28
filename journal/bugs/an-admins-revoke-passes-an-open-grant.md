# An admin's `REVOKE` passes an open `GRANT`

Found by the tester of the fixes before, a model.

## How it showed

It returns at once, and the membership is there once the other has committed.

## Cause

[Only a superuser locks a role's row](two-more-revokes-missed-a-grant.md). Even her `REVOKE` waited only if it changed nothing at all, and her `ALTER GROUP … DROP USER` never did.

## Fix

An admin's `GRANT` that changes a membership locks a key for that group and member. A `REVOKE` waits for the key of each membership that it does not find, and is then run again. A superuser waited for the member's row instead, [which could deadlock](changes-of-two-groups-deadlocked.md).

| option | verdict |
|---|---|
| Let admins lock the member's row | An open transaction could keep a superuser from locking its author out |
| Lock the group | An admin could hold up her own removal, and grants to different members would begin to queue |

A superuser and an admin still do not wait for each other here, so between those two the `REVOKE` counts as the earlier.
That is no bug: it fits a serial order, and the member stays in PostgreSQL too, whichever of the two grants. Version 15 does not wait, and 18 waits but still leaves the member.
`privileges/roles::a_superuser_and_an_admin_pass_each_others_open_membership` holds here and on 15.

## Cost

A lock and a look at the newest schema for an admin's `GRANT` of a role, and for a `REVOKE` that misses a membership.

## Test

`privileges/roles::an_admins_revoke_meets_an_open_membership` and `privileges/roles::each_way_to_end_a_membership_meets_an_open_grant`.
