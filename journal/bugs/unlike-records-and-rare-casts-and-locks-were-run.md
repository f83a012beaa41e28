# Unlike records, and rare casts and locks, were run

## How it showed

We ran three kinds of query that PostgreSQL rejects: grouping unlike records that a function returns, casting a row that has passed through a further subquery, and locking the nullable side of a join under an outer `IN`.
A view with such a cast broke when its type got a column.

## Cause

Each was a check that we lacked.

## Fix

- An anonymous record of a known shape can be cast to a composite type only where its fields are spelt out (`may_cast_record`). Routines are spared, since their `record` often has a composite type in PostgreSQL.
- `IN` with a subquery of a table's column does not rule out the missing rows of a locking subquery (`stays_outside`). It still does if that column may equal a constant, since PostgreSQL then moves the condition inside.

Stored views and those of a dump are spared. So is a stored check or index when its column changes its type (`Sql::is_redraft`).

Unlike records are still grouped, each with its equals. A check of a lone key was undone: it failed queries whose `GROUP BY` PostgreSQL leaves out, within `EXISTS` or a join that nothing reads.

## Tests

`types/records::unlike_records_and_rare_casts_and_locks_are_rejected` and `queries/grouping::keys_and_casts_that_postgresql_accepts_are_accepted` in `tests/stories`,
and `tests/stories/stored_sql/restored_definitions.story::a_dump_restores_views_that_group_by_a_cast_or_cast_a_record`.

## Attempts to break it

A second review compared some 100 casts and groupings of records with PostgreSQL. The rule for casts now covers arrays too (`types/records::an_array_of_records_is_cast_only_where_it_is_spelt_out`).
The casts that only we run convert each field as those of a `ROW(…)` do, or fail. Those and the groupings [came later](rare-keys-records-and-loops-were-run.md).
The false failures are mended: `queries/grouping::unlike_records_fail_no_grouping_that_postgresql_leaves_out` and `tests/bugs/stored/an_old_backup_keeps_what_a_statement_now_means_otherwise.py`.
Another review checked that the case of the undone check has moved unchanged to the marked test, and that this test holds on PostgreSQL.
A view that casts a record of unknown shape did not restore there, and failed here once its type got a column. [That is mended](views-were-accepted-that-postgresql-rejects.md).

## Cost

Such statements now fail, as in PostgreSQL.
