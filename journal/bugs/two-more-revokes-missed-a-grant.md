# Two more kinds of `REVOKE` missed a grant

Found by the tester of the fixes before, a model.

## How it showed

`ALTER DEFAULT PRIVILEGES IN SCHEMA … REVOKE` overlooked a grant after its snapshot, and `REVOKE role` passed an open `GRANT`.

## Cause

The first does not name the role that it changes. The second has to own nothing, and so waited for nobody.

## Fix

The first counts its own role as named. A superuser's second waits for its members' rows, as any of her changes of a role does. Other roles lock no role's row, so their `REVOKE` counts as the earlier of the two.

## Cost

A round trip for such a `REVOKE` that finds nothing to do.

## Test

`privileges/roles::a_revoke_meets_a_schemas_new_default_privilege_and_an_open_membership`.
