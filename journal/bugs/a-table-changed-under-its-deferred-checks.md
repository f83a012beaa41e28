# A table changed under its deferred checks

## How it showed

`ALTER TABLE` was run on a table whose foreign key still had checks to make. `TRUNCATE` was run on a table that a loop was reading. PostgreSQL rejects both with 55006.

## Cause

Nothing asked. A deferred check knows rows by the values that they had, so it would miss a new orphan whose column had been retyped with `USING`, unless the key was valid and so validated again.

## Fix

The transaction notes which tables have checks pending, and `SET CONSTRAINTS … IMMEDIATE` takes the note away. A loop notes its tables while it runs.
`Editor::require_idle` fails `ALTER TABLE`, `CREATE INDEX`, `TRUNCATE` and `DROP TABLE` for both, and the dropping of a key whose parent is so noted.

## Tests

`constraints/deferred_constraints::ambiguous_queries_and_changes_beside_deferred_checks_are_rejected` and `expressions/rejected_statements::more_statements_that_postgresql_rejects_are_rejected` in `tests/stories`,
and `tests/stories/schema/tables_in_use.story`.

## Attempts to break it

A second review compared 25 kinds of write, each followed by four changes of schema, with PostgreSQL. Among them were the forms of Django's migrations, savepoints and caught exceptions. It also tried loops and temporary tables.
None got 55006 that PostgreSQL runs. A loop did not note the tables that a function in its query reads, which is [fixed since](a-table-changed-under-a-loops-function.md).

## Cost

A migration that fails so in PostgreSQL now fails here too.
