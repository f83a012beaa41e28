# Two exports mixed their snapshots

Found by the tester of the operator's tools, a model.

## How it showed

Two exports that started together at one path both ended well, and left tables of different snapshots.

## Cause

Each listed the folder once, and claimed nothing.

## Fix

An export claims its folder by a conditional write of `_claim`. One that fails deletes that last.

## Test

`feed/two_exports_to_one_folder_do_not_mix_their_snapshots.py`, and `feed/an_export_that_finds_its_folder_claimed_writes_nothing.py`, which forces the race.
