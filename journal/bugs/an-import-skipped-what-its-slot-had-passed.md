# An import skipped the changes that its slot had passed

## How it showed

An import that was resumed on a restored target cut over without the changes since the backup.

## Cause

Asked for a position before its slot's, PostgreSQL silently begins at the slot's.

## Fix

The importer compares the two, and starts the copy again if the slot is ahead.

## Tests

In `tests/bugs/import`: `an_import_notices_that_its_slot_is_ahead_of_the_target.py`.

## Attempts to break it

A second engineer, who did not write the fix, tried advancing the slot by hand under a stopped importer, and then `--cut-over --no-compare` with no importer running. The cut-over was called off, and said why.

## Cost

None.
