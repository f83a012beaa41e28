# A staged long row was its own rival

Found by the tester who kept the record, a model.

## How it showed

At PostgreSQL's READ COMMITTED, a lone transaction got 40001 after updating a row of 200 KB that it had just staged.

## Cause

Such a row is staged as a put, which checkers see. Earlier statements were then confirmed with the keys of staged tables too.

## Fix

Those keys are left out where such sets are made. Nobody else can write them. Cost: one test for each key.

## Test

`tests/bugs/schema/a_transaction_updates_a_long_row_that_it_has_staged.py`
