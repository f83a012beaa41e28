# A look at a drained queue stalled bystanders

## How it showed

One `count(*)` of an empty table, through which four million jobs had just passed, held up an update of another table for 3 s. Beside the on-sale, five such counts took its p99 from 30 ms to 6 s.

## Cause

A scan's slice ended by the live rows that it had seen. RocksDB stepped over deleted ones inside its iterator, uncounted, on the node's own thread. So did the cache's fills, the emptying of a table and the measuring of one.

## Fix

Each read names the *effort* that it may take. On the node's thread it may pass over 128 keys in RocksDB for each row, and some thousands in memory. Beyond that it stops where it is, and a background thread goes on.
RocksDB's C interface cannot say at which key it gave up, so the slice cannot simply end there.

There are also far fewer tombstones. A row that comes and goes between two flushes, among keys that are cached, never reaches RocksDB. In memory, a scan jumps a whole subtree of deleted rows at once.

## Tests

`tests/bugs/checkouts/a_look_at_a_drained_queue_stalls_no_bystander.py`. The simulator's engine gives up some reads for each reason, so every seed takes those paths.
