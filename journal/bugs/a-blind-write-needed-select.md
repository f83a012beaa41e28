# A write that read no column needed SELECT

## How it showed

`UPDATE … FROM`, `DELETE … USING`, `MERGE` and `RETURNING` failed with 42501 for a role without `SELECT`, even if they named no column of their table.

## Cause

The right was asked for by the clauses that a statement had.

## Fix

The lookup of a name notes when it finds the target's row or one of its columns (`Relation::note_read`), and the write asks for `SELECT` if any did. That holds for a view's computed columns too.
`ON CONFLICT` with a key, and `DO NOTHING` in a `MERGE`, still need it, as in PostgreSQL.

## Tests

In `tests/stories`: `privileges/owners_and_grants::a_write_that_reads_no_column_needs_no_select` and `privileges/owners_and_grants::a_write_that_names_its_target_needs_select`. `scripts/compare-rights`.

## Attempts to break it

A second review compared some 120 more writes with PostgreSQL, as a role without `SELECT`: whole rows, `xmax`, joins, views of her own, `ON CONFLICT`, `MERGE`, routines, prepared statements and the details of errors.
None read a column, and none was allowed that PostgreSQL refuses.

## Cost

None.
