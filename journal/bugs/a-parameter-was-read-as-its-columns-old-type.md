# A parameter was read as its column's old type

Found by the tester of transactions and connectors, a model.

## How it showed

An unnamed `UPDATE` with the untyped text `2030-01-01 12:00+09` waited for a migration from `timestamp` to `timestamptz`. It stored 12:00 UTC in place of 03:00, and succeeded.

## Cause

The statement was planned again, or retried, with the types that its Parse had inferred and the values that its Bind had read.

## Fix

[The Parse and the Bind are done again](../drafts-of-prepared-statements.md), also for a named statement at its first run and for `PREPARE`. That page has the cost.
A statement that was described in an earlier transaction keeps its types, as in PostgreSQL. There its Parse would have waited, [as it now does](an-unnamed-statement-got-its-types-at-its-bind.md) under PostgreSQL's READ COMMITTED.

## Tests

`tests/bugs/schema/a_parameter_is_read_as_the_type_that_its_column_has_after_the_wait.py`, and the variants in `tests/bugs/outcomes/a_statement_that_is_run_again_is_parsed_and_bound_again.py`.
