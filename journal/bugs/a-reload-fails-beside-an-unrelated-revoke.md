# A reload failed beside an unrelated `REVOKE`

Found by the tester of the fixes of rights, a model.

## How it showed

An ordinary role's `TRUNCATE` and reload got 40001 if a function was meanwhile revoked from `PUBLIC`. It commits on 0.4.0.

## Cause

It was our regression. [The check of a change's authors](a-change-outlives-its-authors-membership.md) counted every right that they lost, used or not.

## Fix

A change may say which objects it rests on, and a `TRUNCATE` does: its tables, their ancestors and sequences, the schemas of those, and the database. While all of a transaction's changes have said so, only rights on these count, beside memberships and attributes.

Any other change still counts every right, as [the documents say](../../docs/sql/roles.md). It may evaluate a query or a default, and nothing records the rights that those use.

## Cost

None.

## Tests

`privileges/revokes_in_open_transactions::a_reload_goes_on_beside_an_unrelated_revoke`, and `privileges/revokes_in_open_transactions::a_reload_does_not_outlive_its_own_rights` for what must still fail.
