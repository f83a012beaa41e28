# Grouping by a cast grouped its column

## How it showed

`SELECT v … GROUP BY v::text` was run, where PostgreSQL fails with 42803. So was a query that grouped by a cast of a primary key, and showed other columns.

## Cause

A cast that changes no value leaves no trace, so the key looked like the column.

## Fix

The binder notes which keys are casts of a column to another type or domain, and which outputs and sort keys are written as a bare column. Such a column must be a key itself, or follow from a primary key that is.
Within a larger expression the column still counts as its cast, since PostgreSQL often adds that very cast there, and the value is the group's. Stored views and those of a dump are spared.

## Tests

`queries/grouping::grouping_by_a_cast_does_not_group_its_column` and `queries/grouping::keys_and_casts_that_postgresql_accepts_are_accepted` in `tests/stories`,
and `tests/stories/stored_sql/restored_definitions.story::a_dump_restores_views_that_group_by_a_cast_or_cast_a_record`.

Some 650 groupings by casts and by columns of `USING` were compared once with PostgreSQL 15. None that both had run was rejected.

## Attempts to break it

A second review compared some 1,200 groupings with PostgreSQL: 15 types and domains, through views, subqueries and each kind of join with `USING`. None that both had run was rejected.
Such views that eaac8eb4 had stored or dumped gave the same rows. A column within a larger expression is [now rejected where that is sure](views-were-accepted-that-postgresql-rejects.md). [Most of the rest](rare-keys-records-and-loops-were-run.md) came later.

## Cost

Such statements now fail, as in PostgreSQL. Under grouping sets they are refused with 0A000 if some key is in every set, since that might be a primary key.
