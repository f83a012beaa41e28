# A rewrite computed from the wrong rows

## How it showed

- In an `ALTER TABLE` with several commands, a later `USING` or default saw what an earlier one had stored, and the old values were lost.
- Renumbering both ends of a foreign key in one statement failed.
- A default whose function read the table found it empty.

## Cause

Each command rewrote the table by itself, under a catalog that already had the new, empty storage.

## Fix

A statement rewrites its table once, from the old row, and then looks at foreign keys. Its routines see the old table. One that writes that table, or changes the schema, is refused.

## Tests

- `the_commands_of_one_statement_compute_from_the_same_row`, in crates/sql/session/tests/migrations.rs
- `a_rewrite_leaves_alone_what_it_was_not_asked_to_change`, in crates/sql/session/tests/migrations.rs
- tests/stories/schema/altered_tables.story::commands_of_one_alter_table_compute_from_the_same_row
- tests/stories/schema/altered_tables.story::a_new_columns_default_sees_the_rows_of_its_table

## Attempts to break it

A second engineer, who did not write the fix, ran 551 random statements of up to three commands, over tables with indexes, checks and keys, here and on
PostgreSQL. The only difference is harmless: a generated column may use one that a later command adds.

## Cost

None. Several commands now take one pass.
