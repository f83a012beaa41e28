# A stamp reversed the order of two stocks

## Who found it

The tester of public reports, a model.

## How it showed

A function that lowered two stocks in order, and then stamped one, ran at under a tenth of its rate with locks.

## Cause

Before a lock, a transaction queues for the rows of its deltas. It left out the row that it was about to lock, and so took that one last, even if it had added to it first. Two orders then waited for each other.

## Fix

That row is taken in its own place in the order.

## Tries and cost

In 8 s there are now 766 orders, against 743 with locks. There were 73 against 1,993 on a less crowded machine.

## Test

`tests/bugs/isolation/orders_that_count_and_then_stamp_their_rows_keep_moving.py`.
