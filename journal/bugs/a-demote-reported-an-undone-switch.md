# A demote reported a switch that had been undone

Found by the tester of backups and upgrades, a model.

## How it showed

A waiting `demote` ended with 0 after somebody's `--undo`. The `promote` that followed lost the commits since.

## Cause

It kept the epoch of its start, and never looked at the cluster again.

## Fix

Each round reads the standing afresh, and then asks the row log whether any commit follows the archive's end. The seal is put only at that end, and one more round comes before the report. See [the states of a switch](../the-states-of-a-switch.md).

## Test

`backup/a_demote_that_was_undone_does_not_report_success.py`.
