# Stores held several huge commits at once

Found by the tester of storage, a model, on 0.4.0.

**How it showed.** Three loads of 800,000 narrow rows took stores of 128 MB to many times that.

**Cause.** An epoch is in memory whole until it is flushed: as its changes, in the write log and in the tree. Each checker's partition let four such commits go at once, so they often shared an epoch, or waited in the store behind each other.

**Fix.** There are three parts.

- Commits of over 16 MiB share four lanes for each three stores, and take one for each 16 MiB.
- With its lanes, such a commit waits until the stores say that they have flushed the last one. It gives up waiting after 20 s, or 5 s after most of them are ready.
- Once the cache is full and half as much again is unflushed, rows go only to the write log, and the tree gets just their keys.

The stores now peak at 364 to 372 MB, of which 39 are an idle store's. We did not measure the parts singly.

A huge commit keeps its lanes while it reads its rows again, since another that passed it would make the checkers forget once more. The wait for a lane can now be cancelled, and does not count against the commit's timeout.

**What is left.** One commit still takes about three times its size, whatever the setting. To bound that, a store would have to flush part of an epoch.

**Test.** `tests/bugs/storage/a_store_keeps_to_its_memory_during_a_load.py`.

**Cost.** Huge commits no longer overlap, so a parallel load in such pieces is slower. We had no idle machine to measure that on.
