# A migration's own new role is denied after a stranger's `REVOKE`

Found by the tester of the fixes before, a model.

## How it showed

Its next statement gets 42501.

## Cause

By reading, the newest catalog lacks the role. [Only the commit](a-commit-asked-about-the-wrong-role.md) allows for that.

## Fix

None has been tried yet.

## Cost

None so far.

## Test

`access/a_migration_as_its_own_new_role_goes_on_beside_a_strangers_revoke.py`, which is marked.
