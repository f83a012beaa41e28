# A new member escaped a restrictive policy

Found by the tester of rights, a model.

## How it showed

After `GRANT suspended TO seller`, the seller's open transaction still read and deleted rows that a policy for that group hides.

## Cause

Only a lost membership counted as a loss, so the binder never compared the two catalogs' policies.

## Fix

A new membership counts too, as does a new `INHERIT`. It does so whether or not a policy names the group, because the policy may be in another database than the `GRANT`. A statement fails only if its own policies differ.

## Tests

`tests/stories/row_security/policies.story::a_restrictive_policy_binds_a_new_member_at_once`.

## Cost

The grant of a role waits for the gateways, as a `REVOKE` does.
