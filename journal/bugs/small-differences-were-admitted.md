# Small differences from PostgreSQL were admitted, and not mended

## How it showed

- `ROW(0)` equalled `ROW(date '2000-01-01')`, once the two came out of a subquery.
- Strings within `jsonb` were ordered by their bytes, whatever the database's collation.
- A prepared statement kept the time zone of its literals for ever, and read `'now'` at each run.
- No view was called updatable, and a function that returns a table's rows had the type `record` in `pg_proc`.
- The column of `(SELECT * FROM …)` was not named after what the star stands for.
- A table or a view could be made from text of two collations.
- `MERGE` took two tables of one name, and a check could give its own table a wrong schema.

## Cause

The causes are separate. Each was a shortcut, and the documents listed most of them.

## Fix

- The binder follows the shapes of anonymous records (`bind/shape.rs`), and refuses to compare those that differ where PostgreSQL would notice. An operator also checks them as it runs.
- A `jsonb` value has a sort key under the database's collation. Its indexes keep their stored form, and so serve no such order.
- `session/literals.rs` keeps what a statement's literals were read under, until one of its tables or the search path changes.
- The catalogs ask the binder whether a write can go through a view. The rest is rejected with PostgreSQL's errors.

Records of unlike shapes that only a function's result reveals were still grouped, where PostgreSQL may fail.
A [sort](later-syntax-was-accepted.md), or [grouping by them alone](unlike-records-and-rare-casts-and-locks-were-run.md), now fails if their first fields differ. An aggregate with `DISTINCT` [does fail](rare-statements-were-misjudged.md).

## Tests

`expressions/rejected_statements::admitted_small_differences_are_mended_or_refused` and `expressions/rejected_statements::names_that_postgresql_rejects_are_rejected` in `tests/stories`.
`catalog.story`, `dates_and_times.story`, `rejections.story` and `own_differences.story` in `tests/stories`, and
`a_databases_locale_orders_the_strings_within_jsonb` in `crates/sql/session/tests/databases.rs`.

## Attempts to break it

The test of hostile statements found that the refusal also hit a recursive `UNION` whose records nest ever deeper, which PostgreSQL runs. A recursive one is no longer refused.

A second review found 23 more queries that it refused, and that PostgreSQL and 95cb781 run: see `types/records::records_that_differ_in_a_later_field_are_compared`.
It now applies only if no earlier field can tell the records apart, and not to a bare NULL or a `CASE` that decides alike for all rows. It still hits records
of which one shape happens never to occur. So that nothing that now runs takes a number for a date, fields that are kept as integers are compared with their type's category.
Prepared statements with `'now'` agreed with PostgreSQL, but for one that is prepared in the transaction that creates its table.

A third put each pair of fifteen kinds of value into a later field, under `UNION` and a join. Nothing that PostgreSQL runs was refused or answered otherwise, and no number equalled a date.
But within a category a date could equal a time or another day's timestamp, and one enum's label another's, where PostgreSQL fails. Dates, times and enums are now compared with their very type
(`types/records::records_do_not_take_a_date_for_a_time`), so such records are unequal.

A fourth put pairs of dates, timestamps, enums, domains, nulls and bare literals through `=`, `IN`, `DISTINCT`, joins, `GROUP BY` and `UNION`, and tried composite columns, ranges and functions that return records.
No answer changed where PostgreSQL gives one. Where it fails with 42804, a `timestamp` field no longer equals a `timestamptz` field of the same reading in UTC.
A composite column cannot be indexed, and ranges that 60753cf3 had stored and indexed were found again.
An array of dates could still equal an array of times, which is [fixed since](an-array-of-dates-equalled-one-of-times.md).

## Cost

In a database with a language's order, `ORDER BY` and `<` on `jsonb` use no index. A prepared statement with a literal of a date or a time is not shared among
sessions, and one that says `'now'` is planned at each run.
