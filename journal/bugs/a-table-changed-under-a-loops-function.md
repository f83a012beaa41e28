# A table changed under a loop's function

## How it showed

A loop's body could alter a table that a set-returning SQL function in the loop's query reads. PostgreSQL fails with 55006 while that function has not ended.

## Cause

Here such a function makes all its rows at once, and a loop noted only the tables of its own query.

## Fix

A statement notes the tables of such a function's last query until its values are used up (`UnfinishedSet`). Our loops fetch ahead as PostgreSQL's do, so both come to that point in the same round.
In `FROM`, a function has ended at once, unless PostgreSQL would make it a part of the query. Under `DISTINCT`, a join's condition or a `WITH` nothing is noted, since PostgreSQL's plan may use up the values first.

## Tests

`expressions/rejected_statements::doubtful_names_and_locks_are_judged_as_in_postgresql` and `routines/loops_and_handlers::a_loop_holds_the_tables_of_a_function_until_that_has_ended` in `tests/stories`.

## Attempts to break it

A second review compared 55 loops with PostgreSQL. One got 55006 that PostgreSQL runs, since a false condition leaves its call out. Nothing is now noted under a condition that reads no column
(`routines/loops_and_handlers::a_loop_holds_no_table_of_a_function_that_is_left_out`).
The loops that only we run have all their function's rows already. Those over a `WITH` query [came later](rare-keys-records-and-loops-were-run.md).

## Cost

Such changes now fail, as in PostgreSQL.
