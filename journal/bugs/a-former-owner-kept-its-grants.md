# A former owner kept what it had granted to itself

## How it showed

After `GRANT ALL … TO owner` and `ALTER … OWNER TO` another, the first could still read and write.

## Cause

A change of owner moved only the ownership.

## Fix

`Editor::give` removes the former owner's grant too, for every kind of object.

## Tests

`a_former_owner_keeps_nothing` in `crates/sql/session/tests/roles.rs`. `tests/stories/privileges/owners_and_grants.story::a_former_owner_keeps_no_rights`.

## Attempts to break it

A second engineer, who did not write the fix, tried every statement of `scripts/compare-rights` as a former owner of tables, views,
sequences and routines. It held.

## Cost

None.
