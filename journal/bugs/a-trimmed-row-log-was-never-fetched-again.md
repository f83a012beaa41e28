# A trimmed row log was never fetched again

Found by a tester of 0.4.0, a model.

## How it showed

Two stores' disks were nearly full for a while, one after the other. The cluster was healthy, but the third disk's loss then lost the slot.

## Cause

Trimming past a slot moved the log's start, and left no hole for the copier.

## Fix

Once there is room for twice what it dropped, a store moves the start back, and makes a hole of the difference. It is not ready until that is filled, or is lost everywhere.
A process that has restarted does not know how much was dropped, and waits for as much room as `--slot-disk`. To ask at once, whatever the room, would fill the disk again and again.

## Test

`feed/a_row_log_that_one_full_disk_has_trimmed_is_copied_again.py`, and `a_row_log_that_a_full_disk_has_trimmed_is_fetched_again`.
