# Long rows outran their replay

Found by the simulator, with the fresh seed 2251554181. **The bug is still open.**

## How it showed

Thirty seconds after the last fault, all three stores were 10 to 22 s behind, and none was ready. Commits went on.

## Cause

Nearly every epoch of that seed has long rows, and its routers' memory holds two of them. A store that is a moment late fetches each from a replay, and with five stores at different places that runs at a third of the writers' pace.
The stores look ahead meanwhile, and report what they have foreseen. So no writer was held back for 28 s.

## Tries

`simulator --like SEED` keeps a seed's cluster and workload, and varies its faults. Such runs failed in 4 of 40.

We had a store report only what it has applied, once over 16 outlined epochs were waiting. Then 2 of 40 failed. Writes stopped for six seconds in every ten, and the stores were hardly ever ready together. That would also hold back
all other writers of a real cluster sooner, so it was left out. What is left to try is to pace only the writers of long rows, by the pace of the replay.

## Tests

`tests/bugs/cluster/stores_catch_up_while_long_rows_outrun_their_replay.py`, which is expected to fail.
