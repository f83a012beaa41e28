# One commit filled the listeners' queues

## How it showed

One commit sent 150,000 notifications to 600 listeners. A gateway that was limited to 512 MB took 1,084 MB.

## Cause

[The bound](listeners-queues-were-not-counted.md) was applied only after a whole batch of the stream.

## Fix

It is applied between notifications, whenever a sixteenth of it has come. What a notification adds to the queues counts towards that.

## Tests

`tests/bugs/limits/one_commit_for_many_listeners_stays_within_the_gateways_memory.py`.

## Attempts to break it

A second review sent commits of up to 1,500 notifications, of 3 to 7,900 bytes, to listeners that did not read. A gateway of 256 MB reached 194 MB, and 229 MB without a disk.

## Cost

A thread adds up its listeners' queues that often, also while memory is plentiful.
