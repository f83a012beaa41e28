# A reload fails beside an unrelated `REVOKE`

Found by the tester of the fixes of rights, a model.

## How it showed

An ordinary role's `TRUNCATE` and reload gets 40001 if a function is meanwhile revoked from `PUBLIC`. It commits on 0.4.0.

## Cause

It is our regression. [The check of a change's authors](a-change-outlives-its-authors-membership.md) counts every right that they lose, used or not.

## Fix

None has been tried. It needs a record of the rights that each change has used. To exempt `TRUNCATE` would let it commit after that very right was revoked, which is worse than a retry.

## Cost

None so far.

## Test

`access/a_reload_goes_on_beside_an_unrelated_revoke.py`, which is marked.
