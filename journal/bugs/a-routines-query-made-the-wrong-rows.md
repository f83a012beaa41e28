# A routine's query made more rows than PostgreSQL's, or fewer

## How it showed

A `FOR` loop that left at its first row had sold a thousand seats, or failed at a row that it never reached. `EXECUTE … INTO` stopped after
one row.

## Cause

A loop's rows are all made before its first round. `EXECUTE` was treated as a static `SELECT INTO`.

## Fix

`EXECUTE` runs to its end. A loop keeps its query open (`routine/fetch.rs`), and makes as many rows at a time as PostgreSQL: one where the routine
could commit there, and otherwise ten and then fifty. The query reads the transaction's writes [as they were when it began](a-portal-saw-later-writes.md),
so it misses the body's, while its volatile functions see them.

## Tests

`tests/stories/volatile_functions/volatile.story` and `tests/stories/volatile_functions/overtaken.story`. `routines/loops_and_handlers::a_loops_rows_are_made_as_it_comes_to_them`,
`routines/loops_and_handlers::a_loop_over_a_sorted_query_may_end_early`, `routines/loops_and_handlers::a_loop_that_exits_makes_no_further_rows` and
`routines/loops_and_handlers::execute_into_runs_its_query_to_the_end` in `tests/stories`.

## Attempts to break it

A second engineer, who did not write the fix, tried loops over queries that read, write, draw numbers and take locks. The first fix still made
all rows at once, and refused to leave early if they had written. So it missed locks, and refused a query that sorts.
A third compared twenty loops whose bodies write, roll back, load and change the schema. A loop over the system's tables saw its body's changes of
schema, as `routines/loops_and_handlers::a_loops_query_misses_the_bodys_changes_of_schema` shows. A query that may be overtaken now keeps its first catalog for those tables.
A fourth compared 50 loops with PostgreSQL, static and with `EXECUTE`, which come late to twelve of those tables and views after their body has created, renamed or dropped something.
All agreed, also where an inner loop or a volatile function must see the change.

A loop that could not end early [still took its locks too soon](a-loop-locked-its-rows-too-soon.md).

## Cost

A loop locks its rows one at a time, with a round trip for each. Under PostgreSQL's READ COMMITTED updating 4,000
took 1.6 s on a busy machine, against 0.1 s on 95cb781.
