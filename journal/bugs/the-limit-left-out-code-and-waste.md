# The memory limit left out code and waste

## How it showed

One session that made savepoints took a gateway of 256 MB to 278 MB, as the system counts it. A hundred took it to 323 MB.

## Cause

Sessions were refused by what had been allocated. The system also counts about 45 MB of code, and the allocator wasted a fifth. Together that was more than the quarter that is kept free.

## Fix

Once half of the limit is allocated, the system's count is heeded too. It is read again whenever the allocations have moved by a 256th of the limit.

## Tests

`tests/bugs/limits/many_savepoints_keep_a_gateways_resident_memory_within_its_limit.py`.

## Attempts to break it

A second review filled a gateway of 256 MB with held cursors, and had every other session let go. Two seconds later small statements were served again, so freed pages did not keep it full.
At 512 MB, the least default, `bench load` and `bench peak --connections 512` had no error. Three minutes of `scripts/hostile-statements` had no failure, though times were not judged.

## Cost

A small gateway refuses large sessions sooner. A gateway that is half full reads `/proc` more often.
