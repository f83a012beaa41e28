# Two rights were not asked for

## How it showed

An owner could replace a view without `CREATE` on its schema, and any role could run `REINDEX DATABASE`, though only on its own tables. PostgreSQL allows neither.

## Cause

A replaced view takes no new name. `REINDEX` asked only who owns each table.

## Fix

Both ask as PostgreSQL does.

## Tests

`tests/stories/privileges/owners_and_grants.story::replacing_a_view_and_reindexing_a_database_need_their_rights`.

## Attempts to break it

A second review compared 58 statements with PostgreSQL 15: views replaced through a group, the search path, `DO` and a function with its owner's rights, temporary views, replaced functions and triggers, and `REINDEX` of an index, a table, a schema and a database. No right differed.
But `REINDEX DATABASE` [ignored the name that it was given](reindex-ignored-the-databases-name.md).

## Cost

None.
