# A woken gateway's cache outgrew its memory

## How it showed

A gateway was paused while a counter in a cached row of 3 MB was updated 600 times. When it woke, it took two or three times its memory limit.

## Cause

Each delta makes a new version of its row. The feeder applied all that had arrived before it trimmed versions, and looked at the capacity only ten times a second.

## Fix

The feeder counts bytes with each change, and trims after each batch. Beyond five quarters of the capacity it takes in no rows, and empties any part that changes. Reads of that part then go to storage.

## Tests

`tests/bugs/limits/a_woken_gateways_cache_stays_within_its_memory.py`. Each review asserts that the count is right, and the simulator runs caches of a few hundred bytes.

## Attempts to break it

A second review updated counters in six rows of 500 KB 480 times, half of those while the reading gateway was paused. None of 960 reads was stale, though fewer than 300 came from the cache. The gateway, limited to 256 MB, took 100 MB at most.

## Cost

None that we know of.
