# An export wrote a time that Parquet cannot hold

Found by the tester of open leads, a model.

## How it showed

`24:00` was read back as midnight.

## Cause

Times had no test of their range.

## Fix

The export fails and names the column, as it does for a timestamp that does not fit.

## Test

`feed/an_export_writes_no_time_that_parquet_cannot_hold.py`.
