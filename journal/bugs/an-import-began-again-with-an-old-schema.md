# A copy that started again kept the schema of its first snapshot

## How it showed

A plain import that had lost its snapshot left out a table that was made meanwhile, and reported success.

## Cause

The schema was read once, and only an import that follows looked at it again.

## Fix

A plain import dumps the schema at each snapshot that it takes, and refuses if it has changed. Any import takes another snapshot if a table was altered before it could be locked.

## Tests

In `tests/bugs/import`: `an_import_that_starts_again_has_every_table.py`.

## Attempts to break it

A second engineer, who did not write the fix, tried losing the snapshot and then replacing a table by one alike, adding a partition and using a sequence: all arrived. With a new column the import refused.

## Cost

One more run of `pg_dump`.
