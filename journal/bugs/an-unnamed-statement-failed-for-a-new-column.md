# An unnamed statement failed for a new column

Found by the tester of transactions and connectors, a model.

## How it showed

An unnamed statement with `RETURNING *` waited for `ADD COLUMN`, and failed with 0A000, "cached plan must not change result type". No driver retries that for an unnamed statement.

## Cause

The new plan was held to the columns of the first Parse, although their description had not left the gateway.

## Fix

[The description is written again](../drafts-of-prepared-statements.md). If it has been sent, or is not the one just before the Execute, the statement fails with 40001. It costs nothing beyond the drafts.

## Test

`tests/bugs/schema/an_unnamed_statement_outlasts_a_new_column.py`.
