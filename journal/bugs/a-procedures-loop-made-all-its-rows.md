# A procedure's loop made all its rows at once

## Who found it

The tester of clients, a model.

## How it showed

A loop with a CALL sold and locked rows that its EXIT would have spared.

## Cause

A loop whose body might commit ran its whole query first.

## Fix

Every loop makes its rows as it comes to them, and the rest only when a transaction really ends.

## Test

`tests/bugs/transactions/a_procedures_loop_makes_only_the_rows_that_it_reaches.py`.
