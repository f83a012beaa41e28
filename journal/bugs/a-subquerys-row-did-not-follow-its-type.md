# A subquery's row did not follow the row type that it was cast to

## How it showed

With a view of `s::t`, where `s` is a subquery, adding a column to `t` was refused with 0A000. If `s` was on the nullable side of an outer join, the change broke the view,
and a missing row was NULL, where PostgreSQL gives a row of NULLs. Grouping by the columns of `s` did not cover the cast.

## Cause

Only a written `ROW(…)` was fitted to the fields of its type. PostgreSQL turns such a cast into one.

## Fix

So do we (`as_row_of_columns` in `bind/row_type.rs`), and a view stores it that way. A column that shares its name with another is written by position, as `(ROW(s.*)).f1`, which PostgreSQL restores too.

## Tests

`tests/stories/stored_sql/changed_columns_and_types.story::a_table_can_change_under_any_use_of_its_row_type` and `a_whole_row_that_is_cast_follows_its_row_type.py`.

## Attempts to break it

A second review compared some 45 more views with PostgreSQL, before and after their type got a column, and restored each on both. None that PostgreSQL accepts gave another answer.
A row that has passed through a further subquery, as in `q.s::t`, could be cast here and not there, and such a view failed once the type changed. That cast is [now rejected](unlike-records-and-rare-casts-and-locks-were-run.md).

## Cost

Such a view is shown with the `ROW(…)`. One that was stored before this fix keeps its old form until it is replaced.
