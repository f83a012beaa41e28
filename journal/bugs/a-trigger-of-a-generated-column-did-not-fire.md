# A trigger of a generated column did not fire

Found by the tester of SQL, a model.

## How it showed

`BEFORE UPDATE OF gross` did not fire for an update that set none of that column's sources.

## Cause

PostgreSQL counts every generated column as updated once the table has any `BEFORE UPDATE` trigger for each row. We did not.

## Fix

`Layout::with_generated` does, for each partition by itself.

## Test

`triggers/firing_order::a_before_trigger_of_a_generated_column_fires_at_each_update`, and the story `tests/stories/triggers/triggers_of_generated_columns.story`.
