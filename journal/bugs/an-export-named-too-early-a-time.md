# An export named too early a time

Found by the tester of the operator's tools, a model.

## How it showed

From a machine that was cut off for a while, an export had orders that were placed up to 20 s after its stated time.

## Cause

The clock was read once, before all tries for a snapshot.

## Fix

It is read in each try, by the function that backups use.

## Test

`feed/an_export_names_the_time_of_its_snapshot.py`.
