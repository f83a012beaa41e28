# An owner took names in a schema without the right

## How it showed

An owner who lacked `CREATE` on a schema could still make an index in it, and rename what she had there. PostgreSQL allows neither.

## Cause

The check of a change asked for `CREATE` only if an object was new or had moved. An index is a part of its table, and a rename moves nothing.

## Fix

It also asks if the change takes a name (`takes_a_name` in `ddl/access.rs`). Renaming a schema needs `CREATE` on the database.

## Tests

`tests/stories/privileges/owners_and_grants.story::a_new_index_or_name_needs_the_right_to_create`.

## Attempts to break it

A second review compared 24 more changes with PostgreSQL, and found that [a view could be replaced](two-rights-were-not-asked-for.md). So could [an index](an-index-was-replaced-without-the-right.md).

## Cost

A role that runs migrations needs `CREATE` on its schemas, as in PostgreSQL.
