# A failed export left its summary

Found by the tester of outside assumptions, a model.

## How it showed

`export.json` was there without its tables.

## Cause

A request that had failed was taken for one that did nothing.

## Fix

The summary is deleted first. If that fails, the tables stay.

## Test

`feed/an_export_that_fails_leaves_no_summary.py`.
