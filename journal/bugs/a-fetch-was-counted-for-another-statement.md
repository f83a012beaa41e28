# A fetch was counted for another statement

Found by the tester of the operator's tools, a model.

## How it showed

`pg_stat_statements` showed six calls of an update that ran three times between a cursor's batches.

## Cause

Each Execute was laid to the statement that was bound last.

## Fix

It is laid to its own portal's statement.

## Test

`tests/bugs/operate/a_fetch_is_counted_for_its_own_statement.py`

## Cost

None.
