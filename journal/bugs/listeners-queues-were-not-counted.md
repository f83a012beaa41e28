# Listeners' queues were not counted

## How it showed

A role with no grant kept 200 listeners of one channel in transactions, and sent 600,000 short notifications. A gateway that was limited to 512 MB took 731 MB.

## Cause

[The bound](unread-notifications-filled-the-gateway.md) counted each listener's part of a shared notification, which was rounded down to nothing. It left out the listener's queue, with eight bytes for each.

## Fix

The queues count too, and are kept in pieces. Whole ones all doubled at once. A listener with nothing unread is never failed.
With the allocator's waste the gateway still took 705 MB, so the bound now holds from half of the limit, and not from three quarters.
That left 540 MB, until short texts were counted by the blocks that they take.

## Tests

`tests/bugs/limits/listeners_of_one_channel_stay_within_the_gateways_memory.py`.

## Attempts to break it

A second review left 12,300 notifications of two channels unread, across the queues' pieces, with an `UNLISTEN` that committed and one that was rolled back. All came in order.

**The bound did not hold against one large commit,** since it was applied only after a whole batch. With 150,000 notifications for 600 listeners, a gateway that was limited to 512 MB took 1,084 MB. That has been [fixed](one-commit-filled-the-listeners-queues.md).

## Cost

A notification for an empty queue takes one more allocation. Listeners that have much unread lose their connections in a gateway that is half full, where it had to be three quarters.
