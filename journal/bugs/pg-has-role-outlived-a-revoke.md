# `pg_has_role` outlived a REVOKE

Found by the tester of roles and SQL, a model.

## How it showed

An open transaction read and deleted rows that a policy gave by `pg_has_role`, after the membership had gone. Masks by `has_column_privilege` stayed open.

## Cause

These functions asked only the transaction's catalog.

## Fix

All their answers pass through one function, which gives the newest catalog's if that differs from the snapshot's, as PostgreSQL does. It costs nothing until a right is lost.

## Test

`tests/stories/row_security/policies.story::a_revoke_stops_a_policy_or_a_mask_that_asks_for_the_right`

A tester of the fix found four more ways: `row_security_active`, `pg_auth_members`, a table that was made anew, and a swapped column that a definer gets through another function. They are closed too: `privileges/revokes_in_open_transactions::a_lost_right_closes_every_mask_in_an_open_transaction`.
The next found `information_schema`, and `pg_auth_members` through a definer: `privileges/revokes_in_open_transactions::a_lost_right_closes_a_mask_that_reads_the_catalog`.
