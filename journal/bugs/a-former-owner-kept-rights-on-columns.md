# A former owner kept her rights on columns

Found by the tester of rights, a model.

## How it showed

After `OWNER TO` or `REASSIGN OWNED`, she still read and wrote the columns that she had granted to herself.

## Cause

`Editor::give` cleared only her grants on the whole table.

## Fix

It clears both.

## Tests

`tests/stories/privileges/owners_and_grants.story::a_former_owner_keeps_no_rights_on_columns`.
