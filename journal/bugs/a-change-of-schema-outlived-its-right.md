# A change of schema outlived its right

Found by the tester of the remaining promises, a model.

## How it showed

A superuser who was demoted between `CREATE USER … SUPERUSER` and `COMMIT` still committed it. The manual promises 40001.

## Cause

Only the statement asked whether its role had lost a right.

## Fix

The commit asks again. At first that gave a dropped role 42501, which `a_user_without_rights_holds_up_no_change` caught. It is 40001 too.

## Test

`tests/stories/privileges/revokes_in_open_transactions.story::a_change_of_schema_does_not_commit_after_its_role_has_lost_a_right`

## Cost

A round trip at the `COMMIT` of an ordinary role's change of schema.
