# A function in a write's condition missed the statement's own changes

## How it showed

`DELETE FROM fans WHERE has_twin(id, email)` deleted every copy, and not all but one.

## Cause

UPDATE, DELETE and MERGE found all their rows before they changed the first.

## Fix

If what finds the rows is volatile, and the statement calls a volatile routine, each row is changed before the next is judged. The volatile
conditions are taken out of the scans, which read ahead. Where a table must still be read after the statement's routines have seen it
change, as with such a function in the ON of an outer join or a MERGE, the statement is refused.

## Tests

`tests/stories/volatile_functions/volatile.story`. `tests/stories/volatile_functions/number_of_calls.story::a_function_in_where_sees_what_its_statement_has_changed`.

## Attempts to break it

A second engineer, who did not write the fix, tried such a function in subqueries, views, WITH queries, `USING`, `MERGE` and the ON of outer
joins. The answers were PostgreSQL's, but for one that depends on its plan. A function that leaves the table alone was never refused.

## Cost

Such a statement locks its rows one at a time, with a round trip for each, and holds in memory all that its other conditions let through.
