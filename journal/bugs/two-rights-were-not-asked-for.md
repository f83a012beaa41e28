# Two rights were not asked for

## How it showed

An owner could replace a view without `CREATE` on its schema, and any role could run `REINDEX DATABASE`, though only on its own tables. PostgreSQL allows neither.

## Cause

A replaced view takes no new name. `REINDEX` asked only who owns each table.

## Fix

Both ask as PostgreSQL does.

## Tests

`tests/bugs/access/replacing_a_view_and_reindexing_a_database_need_their_rights.py`.

## Attempts to break it

None yet.

## Cost

None.
