# A bad block took its whole epoch from the row log

Found by a model that tried to break [the repair of damaged files](the-last-copies-were-erased.md).

## How it showed

Three replicas each had another bad block in the row log of one large commit. The slot was lost.

## Cause

Each threw away the whole epoch, before any peer had shown a copy.

## Fix

The hole reaches only from the last sound entry before the damage to the end of the damage.

## Test

`feed/a_slot_outlasts_different_bad_blocks_in_one_commit.py`, and `row_logs_that_are_all_damaged_in_different_parts_of_one_epoch_repair_each_other`.
