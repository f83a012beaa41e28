# Long rows outran their replay

Found by the simulator, with the fresh seed 2251554181.

## How it showed

Thirty seconds after the last fault, all three stores were 10 to 22 s behind, and none was ready. Commits went on.

## Cause

Nearly every epoch of that seed has long rows, and its routers' memory holds two of them. A store that is a moment late fetches each from a replay, and with five stores at different places that runs at a third of the writers' pace.
The stores look ahead meanwhile, and report what they have foreseen. So no writer was held back for 28 s.

Two things made it so slow. A replay fetched one piece of a large entry in each round trip, while a journal takes up to four. And that seed's routers give each subscriber a window of 160 bytes, so no store could ever keep up with writers that nothing held back.

## Fix

- A router asks for eight pieces at once. It does so only for the next cut, whose entries it must hold together anyway.
- The commit of an outlined row returns only once a store has fetched it, or after a read's two seconds. Other writers do not wait.

| runs that are like that seed | fail |
|---|---|
| Before | 13 of 124 |
| Eight pieces at once | 4 of 100 |
| Both | 0 of 150 |

## Cost

A commit with a row of over 512 KiB is acknowledged later, by that row's way to the first store. Its locks are freed as early as before.

## Tries

`simulator --like SEED` keeps a seed's cluster and workload, and varies its faults. Such runs failed in 4 of 40.

We had a store report only what it has applied, once over 16 outlined epochs were waiting. Then 2 of 40 failed. Writes stopped for six seconds in every ten, and the stores were hardly ever ready together. That would also hold back
all other writers of a real cluster sooner, so it was left out.

## Tests

`tests/bugs/cluster/stores_catch_up_while_long_rows_outrun_their_replay.py`, `the_pieces_of_a_large_entry_travel_together` and `only_the_writer_of_a_long_row_keeps_to_the_pace_of_storage`.
