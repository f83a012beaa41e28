# `FOUND` and `ROW_COUNT` were set by statements that leave them alone

Found by the tester of SQL, a model.

## How it showed

`CREATE TABLE AS` changed `FOUND`, and `CALL` and `DO` made `ROW_COUNT` 0.

## Cause

Every static statement was counted alike.

## Fix

Only queries and writes set `FOUND`. A static `CALL` or `DO` sets neither.

Cost: none.

## Tests

`routines/loops_and_handlers::found_and_row_count_outlast_what_does_not_set_them`.
