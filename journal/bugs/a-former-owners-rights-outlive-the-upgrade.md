# A former owner's rights outlive the upgrade

**What this page leaves open was [closed in 0.5](../what-an-upgrade-leaves-behind.md).**

Found by the tester of the operator's tools, a model.

## How it showed

A role that 0.4.0 had [left with rights on columns](a-former-owner-kept-rights-on-columns.md) still read them after `ledgerline upgrade`, and the changelog did not say so.

## Cause

The fix clears the grants only when an owner changes.

## Fix

The upgrade cannot remove them. The catalog keeps neither a grant's grantor nor an object's former owners, so such a right is stored exactly as one that the new owner gave.
To remove both kinds would lock applications out. The changelog now tells the operator how to list and revoke them.

## Cost

None.

## Test

`access/a_former_owner_of_0_4_0_loses_her_columns_by_the_upgrade.py` requires that entry, and follows its steps on an upgraded cluster.
