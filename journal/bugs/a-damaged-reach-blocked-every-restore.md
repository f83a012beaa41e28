# A damaged note of a backup's reach blocked every restore

Found by the tester of open leads, a model.

## How it showed

One flipped bit failed even a restore with `--until`.

## Cause

The error was passed on before it was known whether the file was needed.

## Fix

Damage there counts as a missing file does. The follower and a switch then find the end by a listing.

## Test

`backup/a_damaged_note_of_a_backups_reach_blocks_no_earlier_time.py`.
