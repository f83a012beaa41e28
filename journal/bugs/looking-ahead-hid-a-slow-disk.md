# Looking ahead hid a store that was slower than its writers

Found by the simulator, with seeds 43008241 and 43017991.

## How it showed

Thirty seconds after the last fault, stores were still 7 to 12 s behind the stream and not ready. Commits and reads went on.

## Cause

While a store waits for a flush it looks ahead in its stream, and it told the sequencer that it had got that far. So no writer was held back until the backlog reached a fixed size. In these seeds that was 8,000 write buffers, each of which takes a slow flush.

## Fix

Looking ahead counts for the sequencer only up to a backlog of 16 write buffers. Reads are answered beyond that, as before. Both seeds failed just before this change, and pass with it.

As shipped, a buffer has at least 2 MiB and the fixed size is 32 MiB. So no real cluster could have this ratio, and none behaves differently.

## Tests

`a_store_whose_flushes_cannot_keep_up_tells_the_sequencer`.

`tests/bugs/cluster/the_simulators_cluster_recovers_in_time.py` has these seeds and three more. Seed 43005202 was [a disk that stayed slow](a-disk-stayed-slow-for-good.md).
Seeds 238 and 243 of `loads` passed already before this change, and had [another cause](loads-crawled-through-a-tiny-journal.md).
