# Deleting a parent with a NULL removed another row's index entry

## How it showed

After a parent whose referenced column was NULL had been deleted, the row whose primary key was `''` or `false` was missing from that index.

## Cause

A parent is retired by deleting the key beside its entry, which is the entry's with a zero byte added. An entry with a NULL has the
primary key added, so that key could be another row's entry.

## Fix

Keys with NULLs are not retired, since nothing can refer to them. `parent_keys` asserts that it gets none.

## Tests

In `crates/sql/session/tests/outcomes.rs`: `deleting_a_parent_with_a_null_leaves_other_entries_alone`.
In `tests/bugs/outcomes`: `deleting_a_parent_leaves_other_index_entries_alone`.

## Attempts to break it

A second engineer, who did not write the fix, updated keys to and from NULL, and deleted parents with half a composite key, under cascades and deferral. All agreed with PostgreSQL.

## Cost

None. An index that was damaged before must be dropped and created again.
