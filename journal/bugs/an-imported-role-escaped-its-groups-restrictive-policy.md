# An imported role escaped its group's restrictive policy

## How it showed

Found by the testers of connectors and of outside assumptions, both models. A member read rows that the source hid from it.

## Cause

A membership that was left out was taken for a mere loss of rights. And from PostgreSQL 16 on, a membership may inherit although its member has `NOINHERIT`.

## Fix

Both sides are asked whom each restrictive policy binds, and whoever is free only in the target is added to it by name. A role inherits if any of its memberships does, and those that do not are then left out and named.

The first fix lacked the second rule. The random comparison, at seeds 4, 12 and 26 with `NEWER=1`, showed such a role losing its group's rights in silence.

## Tests

- `tests/bugs/import/an_import_keeps_a_member_under_its_groups_restrictive_policy.py`
- `an_import_fails_closed` in the cluster's tests, with its mutants
