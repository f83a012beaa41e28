# Deltas overran full disks

Found by the tester of the operator's tools, a model.

## How it showed

While rows were refused, `SET n = n + 1` on wide rows went on until all three stores died.

## Cause

`ensure_room` let deltas pass as small, but storage writes the whole row again.

## Fix

They are refused like any other update.

## Test

`storage/counters_do_not_overrun_full_disks.py`.
