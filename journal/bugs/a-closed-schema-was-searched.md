# A schema without USAGE was searched, and its types could be named

## How it showed

Its tables hid those that the role could use, `current_schema()` named it, and a role could build on its types.

## Cause

The search path was taken as it was written, and naming a type asked for no right.

## Fix

`Context::search_path` leaves such schemas out, for every lookup. `Binder::find_type` asks for `USAGE`, except in text that is already
stored.

## Tests

`a_schema_that_may_not_be_used_hides_nothing_and_lends_no_type` in `crates/sql/session/tests/roles.rs`.
`tests/stories/privileges/schema_usage.story::a_schema_that_may_not_be_used_is_not_searched`.

## Attempts to break it

A second engineer, who did not write the fix, tried the schema's objects in new checks, defaults and views, and as `regclass`. Several were
allowed: see [the fix](usage-was-asked-for-at-the-wrong-time.md).

## Cost

None.
