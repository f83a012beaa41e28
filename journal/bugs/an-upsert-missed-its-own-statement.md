# An upsert missed the rows of its own statement

## How it showed

Two WITH queries that each ensured one key failed with 23505.

## Cause

Each upsert knew only the keys that it had written itself.

## Fix

It also takes in the rows that the statement's other parts have gathered for the table.

## Tests

`an_upsert_sees_the_rows_of_its_own_statement.py` in `tests/bugs/queries`.

## Attempts to break it

None yet.

## Cost

None.
