# Literals were stored as their old type

## How it showed

An `INSERT` that waited for `ALTER COLUMN … TYPE` stored text in an integer column, and every later scan failed with XX001.

## Cause

The literals of a simple query are read once, as the types that its plan gives them. After a wait it was planned again, and run with the old values.

## Fix

A template remembers the types that its literals were read as. If a later plan wants others, the statement's text is read again.

## Tests

- `a_write_that_has_waited_for_a_change_of_type_reads_its_literals_again`, in crates/sql/session/tests/migrations.rs
- tests/stories/schema/concurrent_migrations.story::a_write_that_waited_for_a_change_of_type_stores_the_right_value

## Attempts to break it

A second engineer, who did not write the fix, tried `UPDATE`, `ON CONFLICT`, several rows, unquoted numbers and a literal that the new type rejects,
each waiting for a change of type. All behaved as on PostgreSQL 15.

## Cost

A copy and a comparison of a short list, for each simple query with literals.
