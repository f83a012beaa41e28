# Volatile expressions ran too often, too seldom or out of order

## How it showed

- `SET (a, b) = (SELECT * FROM charge(id))` charged twice, and so did `sum(charge(id))` under `ROLLUP`.
- `IN (SELECT … FROM a_with_query ORDER BY random() LIMIT 3)` drew again for each row, and a WITH query within a subquery was computed again
  for each.
- A LATERAL subquery and a set-returning call gave all rows the same random values, and two calls under DISTINCT gave one value.
- `currval` ran before the `nextval` that PostgreSQL runs first.

## Cause

The optimizer and the executor decide what to run again by the slots that it reads. For a volatile expression that is not the rule.

## Fix

`bind/volatile.rs` states the rule, and turns it into slots. A lateral subquery keeps its reading of the outer row. A select list's sets
read a slot that changes with each row. A subquery keeps its answer for the row that it sets, or for the run of the query whose columns it
does not use. A WITH query that uses no outer column counts as fixed. Equal volatile outputs are told apart, and written values are computed
in PostgreSQL's order.

Volatile rows under grouping sets are made once, and kept in memory. Ordering two rows is refused if a column before the last is volatile in
both, or is volatile and has a collation.

## Tests

`tests/stories/volatile_functions/volatile.story` counts the calls of a function in some seventy positions, and those of `set_config` in triggers' conditions, against PostgreSQL's counts. Eight
reproductions in `tests/stories`, such as `volatile_functions/number_of_calls::a_subquery_that_sets_several_columns_runs_once_for_a_row`.

## Attempts to break it

A second engineer, who did not write the fix, tried some ninety more positions. An `ORDER BY` that repeated a volatile aggregate or window
function computed it again, and so sorted by other values than it showed. The two refusals took away queries that had worked, such as a
`ROLLUP` of any function that is not marked stable. All three are fixed, with cases in `tests/stories/volatile_functions/volatile.story`.
A volatile key of grouping sets is still refused, as it was on 95cb781.

A third tried the grouping sets in twenty more queries. In a subquery they were made too seldom, which
`grouping_sets_in_a_subquery_run_again_for_each_outer_row.py` shows. They are now made again at each run of their query. They also found
`queries/window_functions::a_window_function_computes_its_argument_when_it_needs_it` and `volatile_functions/number_of_calls::a_null_test_that_a_constant_decides_calls_nothing`. A window function now computes
a volatile argument at each use and a frame's offset once, and a row's `IS NULL` goes field by field.

Two window functions took their turns one after the other, as `queries/window_functions::two_window_functions_take_turns_row_by_row` shows. If any is volatile, those of one window now
share an operator, which goes row by row and takes the aggregates last. Those of a named window also share its frame's offsets
(`queries/window_functions::the_functions_of_a_window_share_its_offsets_and_turns`). The order among different windows is the plan's to choose.

A fourth compared the answers and the counts of calls of 48 queries with PostgreSQL's: repeated aggregates and window functions in `ORDER BY`, grouping sets in scalar, array and
recursive subqueries, comparisons of rows, and mixed functions over frames of each kind. Three met the refusals above. Under grouping sets the counts agree, though PostgreSQL may sort before it calls.
A window without rows computes no offset, where PostgreSQL computes one. Two windows that are written out alike did not share a volatile offset
(`volatile_functions/number_of_calls::windows_that_are_written_alike_share_a_volatile_offset`). A window without a name is now the first that is written like it, named or not.
An offset with a subquery is shared too (`queries/window_functions::a_window_shares_an_offset_that_is_a_subquery`).

A fifth compared some 550 queries with PostgreSQL: windows that differ only in a literal or a parameter, prepared and repeated statements with other values, and subqueries as offsets of `RANGE` under `ROLLUP`.
None that had been right went wrong. Two different windows may compute their volatile offsets in another order than PostgreSQL's, as they did before.

## Cost

A statement with an unnamed window whose offset is volatile or a subquery no longer shares its plan across literals.
