# A routine's query made more rows than PostgreSQL's, or fewer

## How it showed

A `FOR` loop that left at its first row had sold a thousand seats, or failed at a row that it never reached. `EXECUTE … INTO` stopped after
one row.

## Cause

A loop's rows are all made before its first round. `EXECUTE` was treated as a static `SELECT INTO`.

## Fix

`EXECUTE` runs to its end. A bad value in a loop's query is raised only when the loop comes to its row. Leaving early is refused, which
undoes the writes, if the query's functions have written and it has more rows than the ten that PostgreSQL may fetch ahead. The rows are
still made first, so a loop's body sees the writes of later rows too.

## Tests

`crates/sql/session/tests/scripts/volatile.sql`. `a_loop_that_exits_makes_no_further_rows.py` and
`execute_into_runs_its_query_to_the_end.py` in `tests/bugs/queries`.

## Attempts to break it

A second engineer, who did not write the fix, tried loops over queries that read, write, draw numbers and take locks. What remains is shown
by `a_loops_rows_are_made_as_it_comes_to_them.py`. The refusal also hits a query that sorts, whose rows PostgreSQL makes first too.

`a_loop_over_a_sorted_query_may_end_early.py` shows that refusal.

## Cost

None.
