# An index was replaced without the right to create one

## How it showed

An owner without `CREATE` on the schema could drop a unique constraint and add another of the same name, in one `ALTER TABLE`.

## Cause

An index counted as known if the table had one of its name before.

## Fix

Only its oid counts (`takes_a_name` in `ddl/access.rs`).

## Tests

`tests/stories/privileges/owners_and_grants.story::replacing_an_index_needs_create_on_the_schema`.

## Attempts to break it

A second review tried 20 more changes of indexes and keys, as an owner without `CREATE`. All were answered as by PostgreSQL.

## Cost

None.
