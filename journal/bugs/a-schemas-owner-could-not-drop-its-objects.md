# A schema's owner could not drop its objects

Found by an earlier tester, a model, as lead L27.

## How it showed

`DROP TABLE` and its kin got 42501 for another role's object in one's own schema. PostgreSQL allows them.

## Cause

Every statement asked for the object's owner.

## Fix

One rule, `drops_from_own`, which the lookups and the final check of a statement's edits both ask. Triggers and policies belong to their table, and are left out. No cost to reads or commits.

## Test

`tests/stories/privileges/owners_and_grants.story::a_schemas_owner_can_drop_what_is_in_it`, which also tries what she must still be refused.
