# A loop left out a changed row beside a function in FROM

## How it showed

Under PostgreSQL's READ COMMITTED, a loop over `SKIP LOCKED` left out a free row that had been updated during an earlier round, if a volatile function in `FROM` was given that row's columns.

## Cause

A changed row is [put through the query again](a-loop-did-not-test-a-changed-row-again.md). The function's values for it were gone by then, and to call it again would repeat its writes.

## Fix

Each row carries those values up to its lock, along with the keys of its other partners. In the second test they stand in for the function, as in PostgreSQL. This replaces the values that were kept for a function that depends on no row.

## Tests

In `tests/bugs/locks`: `a_loop_that_calls_a_function_in_from_for_each_row_takes_a_changed_row.py` and `a_changed_row_keeps_the_values_of_its_functions_in_from.py`.

## Attempts to break it

A second review read the change, and saw its test fail without it. No further shapes were tried.

## Cost

The rows of such a query are a little wider. If a changed row has several partners, the query is run for each.
