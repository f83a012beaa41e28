# AFTER triggers were judged and fired too late

## How it showed

A `WHEN` that read a setting skipped rows. A trigger named `"ArchiveLines"` found that the cascade had already removed the lines.

## Cause

Conditions were tested at the statement's end, and foreign keys were always enforced before any AFTER trigger.

## Fix

A condition is tested as the row changes. Triggers whose names sort before PostgreSQL's own for foreign keys fire before the keys are
enforced, at each level of a cascade. They fire for all of a statement's rows first, where PostgreSQL goes row by row.

## Tests

`an_after_triggers_condition_is_tested_as_the_row_changes.py` and `a_trigger_named_before_ri_fires_before_a_cascade.py` in
`tests/bugs/queries`.

## Attempts to break it

A second engineer, who did not write the fix, tried a trigger that counts the children of several deleted parents. It still differs, as
`a_trigger_and_a_cascade_take_turns_row_by_row.py` shows.

## Cost

None.
