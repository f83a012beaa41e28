# A migration's own new role is denied after a stranger's `REVOKE`

Found by the tester of the fixes before, a model.

## How it showed

Its next statement gets 42501.

## Cause

After any `REVOKE`, a statement also needs its rights in the newest committed catalog. That lacks the transaction's own roles, and also its own grants, memberships and changes of owner.
[Only the commit](a-commit-asked-about-the-wrong-role.md) allowed for that.

## Fix

`Context::rights_then_and_now` adds what the transaction has given to both committed catalogs, and the checks of privileges and policies go by those.
It adds nothing once an author has lost a right. A demoted superuser could otherwise go on reading by her own open `GRANT`.

| option | verdict |
|---|---|
| Exempt a role that the transaction has made | It would keep what its groups lose |
| Deny only what was true at the snapshot and is false now | The same, since nothing was true of a new role |
| Amend only the newest catalog | Policies are compared between the two, so a new role's would always seem to have changed |

## Cost

Two copies of the catalog's maps for each change of schema, in a transaction beside which a `REVOKE` has committed. None otherwise.

## Test

`privileges/roles::a_migration_as_its_own_new_role_goes_on_beside_a_strangers_revoke` and `privileges/revokes_in_open_transactions::a_transactions_own_grants_count_but_outlive_no_revoke`.
