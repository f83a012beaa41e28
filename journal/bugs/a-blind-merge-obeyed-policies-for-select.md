# A blind `MERGE` obeyed the policies for `SELECT`

Found by the tester of open leads, a model.

## How it showed

A `MERGE` that named no column of its target inserted a row where PostgreSQL updates one.

## Cause

The target was always restricted by those policies.

## Fix

It is so only if the statement needs `SELECT`: if it reads the target, or has `DO NOTHING`.

## Tests

`tests/stories/row_security/policies.story::a_merge_that_reads_no_column_is_not_bound_by_policies_for_select`.
