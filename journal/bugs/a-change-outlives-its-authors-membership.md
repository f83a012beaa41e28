# A change of schema outlives its author's membership

Found by the tester of the fixes before, a model.

## How it showed

After `RESET ROLE`, `CREATE USER … SUPERUSER` commits although the membership was revoked. In the first superuser's session it also commits after the role's demotion.

## Cause

It is what [the check of each author](a-commit-asked-about-the-wrong-role.md) left.

## Fix

None has been tried yet.

## Cost

None so far.

## Test

`access/a_change_of_schema_does_not_outlive_the_right_to_its_role.py`, which is marked.
