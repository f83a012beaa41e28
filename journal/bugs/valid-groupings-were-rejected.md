# Valid groupings were rejected

## How it showed

With an `int` on the left and a `bigint` on the right, `SELECT id FROM a JOIN b USING (id) GROUP BY b.id` failed with 42803. So did `SELECT code … GROUP BY code::varchar(3)` for a column of that very type.
A view of 95cb781 with `GROUPING(code)` beside the key `code::text` could be neither read after a restore nor loaded from a dump.

## Cause

An inner join showed its right side's column only where that can change a value. A cast with a length was always kept. `GROUPING` did not spare stored SQL.

## Fix

A query that is rejected is bound again with the sides that PostgreSQL shows (`RightSides`). Under a plain `GROUP BY`, a cast that repeats a column's declaration is dropped. Stored SQL may take a column for its cast in `GROUPING`.

## Tests

`tests/stories/queries/grouping.story::a_key_may_be_the_right_side_of_using_or_repeat_its_length` and `tests/bugs/stored/an_old_backup_keeps_what_a_statement_now_means_otherwise.py`.

## Attempts to break it

A second review compared some 70 statements with PostgreSQL: outer joins, grouping sets, `WITH`, parameters, rights, domains, unions, and a view after renames. None gave another value or skipped a right, and none that eaac8eb4 ran was rejected.
A column was still not taken for its cast with a length under `ROLLUP`, which is [mended](casts-to-a-length-hid-keys.md).

## Cost

Such a query is bound twice, and so is a rejected one with such a join. That doubles with each one that it lies within: ten levels took a second. `statement_timeout` and the limit on a statement's size (54001) end it.
