# Rare keys, records and loops were run

## How it showed

We ran statements that PostgreSQL rejects. A view with one of the first two kinds made a dump that did not restore there.

- `ROW(v)`, `(SELECT v)` or `coalesce(v, 'z'::text)` under `GROUP BY v::text`.
- An anonymous record that is passed or stored as a composite type, or cast in a routine.
- Grouping by records whose fields differ in type.
- A change of a table in a loop over a `WITH` query whose function still reads it.

The comparisons also found two valid statements that failed: `coalesce(column, variable)` of one row type in a routine, and `w` under `ROLLUP (w::varchar(9))` for a column of that very type.
Beside `w`, that cast was a second key, which gave wrong subtotals.

## Cause

A column was told from its cast only in a list of constructs. Records were judged only in explicit casts, and never in a routine. [A check of each grouping](unlike-records-and-rare-casts-and-locks-were-run.md) had been undone.
A loop made all the rows of a `WITH` query at once.

## Fix

- A column has the type of its last cast. So outside the keys it must have the type of a cast that is a key, and no subquery may read it (`has_uncast`). A column that is cast twice is spared.
- Under grouping sets too, a cast to a column's own type and length is that column.
- `may_cast_record` judges every coercion. It spares a routine's statement only if that uses a record variable, which may also take the row type of the branches beside it.
- The first key of a grouping or of `DISTINCT` is checked as that of a sort is, if no join, condition or subquery is above it. There PostgreSQL surely sorts all the rows.
- A loop that locks nothing makes the rows of its `WITH` query as it comes to them.

Stored views and those of a dump are spared. What is left is open, with the reasons: `the_rarest_statements_that_postgresql_rejects_are_rejected.py`.

## Tests

`types/records::rare_records_keys_and_loops_are_judged_as_in_postgresql`, `queries/grouping::a_rollup_takes_a_cast_to_its_own_length_for_the_column`, `queries/grouping::a_column_is_grouped_only_through_the_cast_that_is_a_key` and `types/records::a_record_gets_a_row_type_only_where_it_has_one_in_postgresql` in `tests/stories`.

Some 75,000 groupings, with each of PostgreSQL's functions and operators, 11,000 uses of records and 1,200 loops were compared with PostgreSQL 15 and 4f9b8974.
The first drafts rejected a few that both run: casts to a length, casts written as calls, and columns of `USING`. The last rejected none.
Under `ROLLUP`, some totals differ as they did before: where PostgreSQL folds a key away, as in `v::text::varchar` or `ROW(v) IS NULL`, it computes from the last row that it has read, and we from NULL. [That is an accident of its plan](casts-to-a-length-hid-keys.md#totals-that-still-differ).

## Attempts to break it

A second review compared some 8,000 groupings, loops and uses of rows in routines, triggers and views with PostgreSQL 15 and 4f9b8974. None that both had run fails.
Views and a default that 4f9b8974 had stored give the same rows, also from its dump and from a new one.
The comparison found [an older bug](a-variable-took-the-wrong-part-of-a-row.md).

Another compared 16,000 groupings by number, name and expression. The fix for `ROLLUP` refused some that had been right, and left other wrong subtotals. [Those are mended](casts-to-a-length-hid-keys.md).

## Cost

Such statements now fail, as in PostgreSQL, also in routines that were stored before. A loop over a `WITH` query with a join in it no longer holds its function's tables, since PostgreSQL's may have ended.
