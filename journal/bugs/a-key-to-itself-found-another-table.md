# A table's key to itself found another table

## How it showed

A tenant's `comments … REFERENCES comments` was bound to the table of that name in `public`, whose deletes then cascaded into it.

## Cause

The name was looked up before the new table was in the catalog, and was taken for its own only if nothing was found.

## Fix

The table is put in the catalog first, and the name is looked up like any other.

## Tests

- `a_new_tables_foreign_key_finds_the_table_as_any_name_would`, in crates/sql/session/tests/migrations.rs
- tests/stories/foreign_keys/actions_and_checks.story::a_new_tables_foreign_key_to_itself_refers_to_itself

## Attempts to break it

A second engineer, who did not write the fix, tried a table outside the search path, a temporary table, keys to both namesakes, and a key that comes
before its unique constraint. All behaved as on PostgreSQL 15.

## Cost

None. A key that was bound wrongly stays so, and `\d` shows it.
