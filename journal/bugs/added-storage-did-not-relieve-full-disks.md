# Added storage did not relieve full disks

Found by the tester of the operator's tools, a model.

## How it showed

Other files had filled the disks. After three more stores, half of all inserts were still refused, and `scale` never returned.

## Cause

Placement only evened out the stores' own bytes.

## Fix

It moves replicas of each refused range to stores with room. With that alone `scale` still waited, for a full store that had lost all its ranges to get work. Such a store no longer counts as idle.

## Test

`storage/added_storage_ends_the_refusal_of_rows.py`.
