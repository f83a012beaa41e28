# An import's target had foreign keys and triggers at the wrong time

## How it showed

A foreign key that was repeated in the target, as the guide said, deleted children whenever a parent was updated. One that the source had dropped came back at the cut-over.

## Cause

An update is applied as a delete and a copy, on which cascades and triggers act. The statements that wait for the switch were those of the import's first day.

## Fix

Each transaction that writes rows first drops any foreign keys and triggers that its snapshot has. `--accept-schema-changes` replaces the waiting statements with those of the source's present schema.

## Tests

In `tests/bugs/import`: `import_fires_no_cascade_or_trigger_of_the_target.py`, `cut_over_adds_the_accepted_triggers_and_keys.py`, `an_altered_source_is_cut_over_with_all_its_rows.py`.

## Attempts to break it

A second engineer, who did not write the fix, tried a `SET NULL` key, a cascade of a table to itself and a trigger that changes its row, all made in the target while it followed. None acted on the stream's rows, and the trigger and the key to the other table worked after the cut-over. A key that only one partition has is left out, as the check says. `--accept-schema-changes` was not tried.

## Cost

One query of the catalog for each commit of the importer. A trigger that only the target should have must be made after the cut-over.
