# An outage of the store lost its times

Found by the tester of backups and upgrades, a model.

## How it showed

`restore --until` refused every time of the outage.

## Cause

Each failed request ended the follower with its marks.

## Fix

The clock runs on while the copy is tried again, and marks are dropped only once their segment is stored.

## Test

`backup/a_time_during_an_outage_of_the_store_is_restored.py`.
