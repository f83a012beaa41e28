# A former owner kept what it had granted to itself

## How it showed

After `GRANT ALL … TO owner` and `ALTER … OWNER TO` another, the first could still read and write.

## Cause

A change of owner moved only the ownership.

## Fix

`Editor::give` removes the former owner's grant too, for every kind of object.

## Tests

`a_former_owner_keeps_nothing` in `crates/sql/session/tests/roles.rs`. `tests/bugs/access/a_former_owner_keeps_no_rights.py`.

## Attempts to break it

None yet.

## Cost

None.
