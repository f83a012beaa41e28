# A retried pipeline kept its first oids

Found by the tester of transactions and connectors, a model.

## How it showed

A pipeline made a table, registered it by `$1::regclass`, and lost a conflict. It succeeded, but the registry had a number that named nothing. With a new sequence or enum it failed with 42809, 42804 or 42704.

## Cause

The retry made its portals from the first try's statements and values, although its own objects had other oids.

## Fix

A retry [reads the parameters again](../drafts-of-prepared-statements.md) at the place of each Bind, and analyzes again each statement that had seen the first try's objects. That page has the cost.

## Tests

In `tests/bugs/outcomes`: `a_retried_pipeline_reads_its_parameters_again.py` and `a_statement_that_is_run_again_is_parsed_and_bound_again.py`.
