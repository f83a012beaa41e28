# A cascade skipped the triggers of a generated column

Found by the author of a nearby fix, a model, while comparing variants with PostgreSQL.

## How it showed

ON UPDATE CASCADE changed a generated column, and fired no `UPDATE OF` trigger of it.

## Cause

Only `Write::assigned` added the generated columns to those that are set.

## Fix

Both use `Layout::with_generated`.

## Test

`foreign_keys/actions_and_checks::a_cascade_fires_the_triggers_of_a_generated_column`.
