# A listener and a stream disagreed on the order of commits

Found by the tester of connectors, a model.

## How it showed

A listener heard concurrent transactions in another order than a slot sent them.

## Cause

[Notifications were sorted by ids](notifications-of-one-epoch-came-in-any-order.md). The stream orders an epoch by the rows that transactions share, and otherwise by their attempts.

## Fix

The row log keeps the notes by which listeners sort. To the stream they are a shared row, so it agrees even where the transactions have no other in common. Backups leave them out.

## Test

`feed/a_listener_and_a_stream_agree_on_the_order_of_commits.py`.
