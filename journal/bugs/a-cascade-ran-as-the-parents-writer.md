# A foreign key's action ran as whoever changed the parent

## How it showed

The child table's BEFORE triggers and defaults had the rights of an administrator who deleted a parent, and failed for a clerk who had fewer
than the child's owner.

## Cause

The action never changed the session's identity.

## Fix

It runs under `Context::act_as_owner_of` the child. Its errors still show a row only to a caller who may read that table.

## Tests

`a_foreign_keys_action_is_taken_as_the_owner_of_its_table` in `crates/sql/session/tests/roles.rs`.
`tests/stories/privileges/owners_and_grants.story::a_foreign_keys_action_runs_as_the_owner_of_its_table`.

## Attempts to break it

A second engineer, who did not write the fix, tried it after an import, where [the owner had become the superuser](a-cascade-gave-an-
imported-trigger-more-rights.md). That is fixed.

## Cost

An action copies the session's settings twice.
