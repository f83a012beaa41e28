# An upsert missed the rows of its own statement

## How it showed

Two WITH queries that each ensured one key failed with 23505.

## Cause

Each upsert knew only the keys that it had written itself.

## Fix

It also takes in the rows that the statement's other parts have gathered for the table.

## Tests

`writes/upserts::an_upsert_sees_the_rows_of_its_own_statement` in `tests/stories`.

## Attempts to break it

A second engineer, who did not write the fix, tried it beside a function that reads the table, and so has the other part's rows written
early. The upsert then forgot them, and changed a row twice. It now goes through those too, with cases in
`tests/stories/volatile_functions/volatile.story`. A row that the function itself had written could still be updated. That now fails
with 21000, as in PostgreSQL, which `writes/upserts::an_upsert_does_not_update_what_its_function_inserted` shows.

## Cost

None.
