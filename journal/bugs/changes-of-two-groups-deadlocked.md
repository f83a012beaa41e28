# Changes of two groups' members deadlocked

Found by the tester of the fixes of rights, a model.

## How it showed

Two superusers' blocks ended in 40P01 if each revoked its own group from a role to which the other had just granted another.

## Cause

It was our regression. [A superuser's `REVOKE` that found no membership](an-admins-revoke-passes-an-open-grant.md) waited for the member's whole row, whatever the group.

## Fix

Superusers now queue for the one membership too, on keys that no admin can hold. A change takes the member's row first and the key second.
A statement that only waits gives the key back before it is run again, so nobody takes the two in the other order.

## Cost

One more lock for a superuser's change of a membership.

## Test

`privileges/roles::changes_of_two_groups_members_do_not_deadlock`.
