# One failed request ended a continuous backup

## How it showed

After a reset it stopped. After an error for a file that had been stored, it blamed a second backup.

## Cause

The library does not repeat a conditional write whose connection broke. When it does repeat one, that meets its own file.

## Fix

The write is repeated, and a file with the same bytes counts as ours.

## Test

`feed/a_continuous_backup_outlasts_one_failed_request.py`.
